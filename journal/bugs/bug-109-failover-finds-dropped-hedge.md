# K109: A replica that had dropped a hedge ignored the failover

Status: fixed

**Found by** the independent, model-run test of gathers.

**Symptom.** The idle replica answered each retry with "waiting" until the deadline.

**Cause.** The dropped call stayed in the table, outside the queue.

**Fix.** A request that is no hedge replaces a dropped hedge, which never ran.

**Cost.** None.

**Tests.** `GatherRecoveryTest.FailoverStartsOnAReplicaThatDroppedTheHedge`. Script:
`gather/failover_finds_dropped_hedge`.
