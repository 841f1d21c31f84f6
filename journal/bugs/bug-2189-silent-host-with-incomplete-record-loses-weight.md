# K2189: A version of weight 0 replaces a host that falls silent before a renewal

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for absent shards and versions.

**Symptom.** A daemon restarts, and falls silent before its process has renewed `v1`. The queries get `kUnavailable` for 30 s after the restart. Then `v2`, of weight 0, answers 20 of 20, until the host returns.
Listed hosts and joiners behave alike. 0.7.0 has it too.

**Promise.** While a host that may serve a version with a weight is silent or awaits a renewal, the shards are `kUnavailable`.

**Cause.** The suspicion clears `StoredRecord::awaits_renewals` in `HostTable::MergeRecord`, and `MayLackWeightedVersion` takes the host's last record for complete. Only the `RenewalTable` has `v1`, and since the fix of K1954
an entry that expires no longer joins its host's lost record.

**Fix.** A suspected record keeps that flag. A process with a library of 0.7.0 does not set it, and so has only the 30 s.

**Tests.** `AbsenceTest.VersionOfWeightZeroDoesNotReplaceOneThatMayStillRun`. Script: `operations/silent_replica_is_replaced_by_weight_zero` with `--trigger restart`.
