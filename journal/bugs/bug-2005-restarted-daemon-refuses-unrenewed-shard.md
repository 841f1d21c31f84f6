# K2005: A daemon that has just restarted answers `kNotFound` for a running process's shard

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the second fixes for versions.

**Symptom.** A listed host's daemon is killed and started again. Until its process has renewed its registration, the gathers of other leads get `kNotFound`, "uid 0 does not serve shard 0": 5 to 10 in each restart,
at 500 a second. After a clean stop it is rarer. `docs/directory.md` promises `kUnavailable` if the host "has restarted in the last second" (V3). 0.7.0 has it too.

**Cause.** The leads still have the previous incarnation's record, and send their calls to the new one. `ServiceTable::Route` refuses them with `kNotFound`, without regard to the time for renewals.
The fix of K1966 covers only the lead's own look-up.

**Fix.** A host answers `kUnavailable` for a shard whose renewal it awaits, until it has loaded its directory, and for any service in its first second; see [the design](../directory-absent-and-unknown.md#renewals).

**Tests.** `RenewalTest`. Script: `operations/shard_is_absent_before_first_renewal`.
