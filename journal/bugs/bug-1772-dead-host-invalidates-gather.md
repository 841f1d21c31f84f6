# K1772: On a joiner, one dead host makes whole gathers by host invalid

Status: fixed
Severity: other

**Found by** the independent, model-run test of shards and the directory.

**Symptom.** 10 s after a host's crash, every gather that named it was refused.

**Cause.** An expired record was taken for a bad argument.

**Fix.** If only the directory can know the host, its shard fails with `unavailable`. A mistyped id of that kind therefore no longer gives `invalid_argument`.

**Tests.** `AbsenceTest.HostWithoutARecordFailsOnlyItsOwnShard`. Script: `operations/dead_host_fails_joiners_gathers_by_host`.
