# K2166: A gather that names no version calls the shard of another version absent

Status: fixed
Severity: wrong answer

**Found by** seed 9401819 of the `shards` campaign.

**Symptom.** While a host is cut off and `v2` is half deployed, gathers that name no version get `kNotFound` for a shard that the first version has served throughout.

**Cause.** The gather chose `v2`, and its look-up considered only that version.

**Fix.** If the node has chosen the version, and another with a weight has the shard, the error is `kUnavailable`.

**Tests.** `AbsenceTest.ShardOfAnotherVersionIsNotAbsentForAGatherThatNamesNone`.
