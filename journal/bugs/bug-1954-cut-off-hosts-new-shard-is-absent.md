# K1954: A shard that a cut-off host takes on is reported as absent

Status: open, for the first seconds of a partition
Severity: wrong answer

**Found by** the review of the fixes for absent shards.

**Symptom.** A few hosts are cut off, and one of them then registers a shard that no other host has. A lead on the larger side gives `kNotFound` for it until the partition heals, instead of `kUnavailable`.

**Cause.** No host on the lead's side has seen that registration.

**Fix.** Every unknown shard is `kUnavailable` while any member is silent; see [the design](../directory-absent-and-unknown.md#one-rule).

**What remains.** Until the host is suspected, which takes a few seconds, the lead has the inputs of a healthy cluster, in which an unserved shard must get `kNotFound` at once. Only a round trip to every host for each
such gather would differ. An inactive directory sends no heartbeats, so the first shard of a cluster is absent until the partition ends.

**Tests.** `AbsenceTest.ShardThatACutOffHostTakesOnIsUnavailable` and `ListedHostThatHasNeverRespondedMayServeAnyShard`. `KnownBugShardOfACutOffHostIsAbsentUntilThatHostIsSuspected` is expected to fail.
