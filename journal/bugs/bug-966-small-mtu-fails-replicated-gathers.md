# K966: A small path MTU stops gathers whose shards have replicas

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** S25: with a path MTU of 1,400, two replicas and replies of 1,350 bytes, 10 of 10 gathers missed on an idle cluster.

**Cause.** The lead took each dropped reply for silence, and switched between the replicas. A request after a switch is not marked as a retry,
and a shard probed the path only at exactly the second retry.

**Fix.** A request that is issued again counts as a retry also if the call is answered. Every retry from the second on can start a probe.

**Cost.** At most one successful probe a second for each lead, as before.

**Tests.** `GatherPathMtuTest.ShardsProbeAlthoughTheLeadSwitchesReplicas` fails without the fix. Script: `gather/small_path_mtu_fails_replicated_gathers`.
