# K2006: After a joiner is killed and started again, leads report that no host serves its shards

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the second fixes for versions.

**Symptom.** A joiner's daemon is killed, and starts again with the same id. Until its processes renew their registrations, gathers get `kNotFound`, "no host serves shard 0": about 6 in each restart at 500 a second,
and all for as long as a process is late. `docs/directory.md` promises `kUnavailable` if the host "has restarted in the last second" (V3). 0.7.0 has it too. This is a remainder of K1966.

**Cause.** `HostTable::RecordShardChanges` takes an empty first record to mean that its host has already waited for renewals. But `OwnRecord::StartPublishing` does not wait on a joiner.

**Fix.** Every host awaits the previous incarnation's shards for 30 s, whatever the new record has; see [the design](../directory-absent-and-unknown.md#renewals).

**Tests.** `RenewalTest`. Script: `operations/shard_is_absent_before_first_renewal` with `--trigger joiner`.
