# K98: After a hedge, one crash failed the shard

Status: fixed

**Found by** the independent, model-run test of gathers.

**Symptom.** The gather missed although one replica was healthy, or the lead cancelled both replicas.

**Cause.** The lead cancelled the second replica, and marked it as failed, as soon as both had announced a reply.

**Fix.** Only a verified reply cancels the other replicas.

**Cost.** The second replica keeps its reply, without grants, until the first is verified.

**Tests.** `GatherRecoveryTest.HedgedReplicaTakesOverFromASenderThatCrashes`. Script:
`gather/no_failover_after_hedge`, `gather/lead_cancels_both_replicas`.
