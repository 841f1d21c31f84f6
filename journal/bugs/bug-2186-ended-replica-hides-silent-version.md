# K2186: When one replica ends, a version of weight 0 replaces a silent one

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for absent shards and versions.

**Symptom.** Two hosts serve a shard as `v1`, and a third as `v2` with weight 0. One host of `v1` is silent for 12 s, and then the other's process ends. `v2` answers 20 of 20 queries, until the silent host returns.
If the process ends first, the queries get `kUnavailable`. 0.7.0 has it too.

**Promise.** While a host that may serve a version with a weight is silent, the shards are `kUnavailable`.

**Cause.** `HostTable::EraseReplacedShards` erases a live host's shards from every lost record at that host's next change, which here is the withdrawal itself. Until the fix of K1954, it spared a lost host beside which the
replica had run. `MayLackWeightedVersion` then finds no registration of the silent host in `lost_index_`, and takes that for certain.

**Fix.** A replica that has run beside a lost member no longer replaces it, and a lost record that has been replaced counts as incomplete.

**Tests.** `AbsenceTest.VersionOfWeightZeroDoesNotReplaceOneThatMayStillRun`. Script: `operations/silent_replica_is_replaced_by_weight_zero`.
