# K42: each restart postpones a repair

Status: fixed

**Found by** the independent, model-run test of retention.

**Symptom.** A host with the last copy that restarted every 24 s never rebuilt the other.

**Cause.** Silence is counted in memory, from the start of the daemon.

**Fix.** With K5 the wait is 5 s. A host that this incarnation has never heard gets a quarter of the delay, so the
copying starts 2 to 4 s after the start. The sweep no longer waits for the catch-up either (K223). A daemon that never
runs for that long still repairs nothing.

**Cost.** When a whole cluster starts, hosts that are over 2 s late get their copies rebuilt needlessly.

**Tests.** `RebuildTest.RestartsOfTheSurvivorDoNotPostponeTheRepair`,
`tests/reproductions/retention/restart_postpones_repair.py`.
