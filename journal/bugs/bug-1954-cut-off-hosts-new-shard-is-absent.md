# K1954: A shard that a cut-off host takes on is reported as absent

Status: open
Severity: wrong answer

**Found by** the review of the fixes for absent shards.

**Symptom.** A few hosts are cut off, and one of them then registers a shard that no other host has. A lead on the larger side gives `kNotFound` for it until the partition heals, instead of `kUnavailable`.

**Cause.** No host on the lead's side has seen that registration. The lead could only answer `kUnavailable` for every unknown shard while any host is lost, and in a large fleet one always is; see
[the design](../directory-absent-and-unknown.md).

**Why no fix exists.** The lead has the same inputs whether or not the cut-off host has taken the shard on, so it must give one answer in both cases. `kUnavailable` breaks the promise that an unserved
shard gets `kNotFound`, for as long as any host is down. The cut-off host could instead let `Serve` wait for the other hosts, but it cannot tell a partition from their failure, so no service could start while they are down.

**Tests.** `AbsenceTest.KnownBugShardThatACutOffHostTakesOnIsAbsent`, which is expected to fail.
