# K1954: A shard that a cut-off host takes on is reported as absent

Status: open
Severity: wrong answer

**Found by** the review of the fixes for absent shards.

**Symptom.** A few hosts are cut off, and one of them then registers a shard that no other host has. A lead on the larger side gives `kNotFound` for it until the partition heals, instead of `kUnavailable`.

**Cause.** No host on the lead's side has seen that registration. The lead could only answer `kUnavailable` for every unknown shard while any host is lost, and in a large fleet one always is; see
[the design](../directory-absent-and-unknown.md).

**Tests.** `AbsenceTest.KnownBugShardThatACutOffHostTakesOnIsAbsent`, which is expected to fail.
