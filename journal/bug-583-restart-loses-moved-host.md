# K583: A daemon that restarts after a crash never finds a peer that it knew at a new address

Status: partly fixed
Severity: other
Remaining: After a crash, a daemon whose cluster file has a peer's old address does not reach that peer until the peer sends to it, or the file is corrected.

**Found by** the independent, model-run test of the fixes of gathers, shedding, restarts and memory.

**Symptom**: O26, O10: host 1 moves to another port and is found by its handshake. After a restart of host 0
with its unchanged cluster file, no gather reached host 1 (observed for 40 s). The cluster runs only gathers.

**Cause**: An adopted address is kept only in memory. The moved host sends handshakes only to peers that are not
established (K145), and did not learn of the restart.

**Fix**: A peer that has announced its exit (K142) is no longer established, so it gets handshakes until it responds. A crash
announces nothing. That case needs heartbeats between idle hosts, since a node need not have a disk, and was not attempted.

**Cost**: Every peer sends a stopped host one Ping in 4 s, and eight more at first.

**Tests**: `AddressRecoveryTest.HandshakesResumeAfterAPeerHasShutDown`, `tests/reproductions/gather/restart_loses_moved_host.py`.
`tests/reproductions/gather/crash_loses_moved_host.py` is expected to fail.
