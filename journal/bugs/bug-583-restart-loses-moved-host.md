# K583: A daemon that restarts after a crash never finds a peer that it knew at a new address

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes of gathers, shedding, restarts and memory.

**Symptom**: O26, O10: host 1 moves to another port and is found by its handshake. After a restart of host 0
with its unchanged cluster file, no gather reached host 1 (observed for 40 s). The cluster runs only gathers.

**Cause**: An adopted address is kept only in memory. The moved host sends handshakes only to peers that are not
established (K145), and did not learn of the restart.

**Fix**: A peer that has announced its exit (K142) is no longer established, so it gets handshakes until it responds. A crash
announces nothing, and a node need not have a disk. So a Pong says whether its Ping came from another address than the cluster file has, and
the moved host continues its handshakes with such a peer. A peer of 0.5.0 does not set that flag.

**Cost**: Every peer sends a stopped host one Ping in 4 s, and eight more at first. A moved host does the same to each peer whose file has its
old address, and so does a host whose source address a NAT changes.

**Tests**: `AddressRecoveryTest.HandshakesResumeAfterAPeerHasShutDown` and `HandshakesContinueWhileAPeerHasAnOldAddress` fail without the fix.
Scripts: `gather/restart_loses_moved_host`, and `gather/crash_loses_moved_host`, which held in 3 of 3 runs.
