# K2007: A lead that has just restarted reports that no host serves its own host's shards

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the second fixes for versions.

**Symptom.** A listed host both serves a shard and leads gathers, and its daemon restarts cleanly. The gathers that have waited for the restart, and those that start before the process has renewed its registration,
get `kNotFound`, "no host serves shard 0": 14 to 20 in each restart, at 500 a second (V3, and "Absent or unknown" in `docs/directory.md`). 0.7.0 has it too. This is a remainder of K1966.

Other leads do the same for a late process if they restart together with its host, or if that host restarts several times within a second.

**Cause.** The fix of K1966 needs the previous incarnation's record in the lead's table. A host does not store its own: `OwnRecord::HandleRival` only delays its publication, and look-ups ignore `renewal_deadline_`.

**Fix.** A host awaits its own previous shards too, and a load copies what its source awaits; see [the design](../directory-absent-and-unknown.md#renewals).
That left one gather in about 15 restarts: it had found no registration and so asked for no version, and the renewal came before its look-up of the cause. Such a gather now gets `kUnavailable`.

**Tests.** `RenewalTest` and `AbsenceTest.ShardThatIsRegisteredAfterTheChoiceOfTheVersionIsNotAbsent`. Script: `operations/shard_is_absent_before_first_renewal` with `--trigger local_lead`.
