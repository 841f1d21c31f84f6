# K2187: A lead that misses a push chooses a version of weight 0

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for absent shards and versions.

**Symptom.** The only process of `v1` moves to another host, and `v2` has weight 0. The lead loses its datagrams during the first step of the move. `v2` then answers its queries for up to 1 s, after 4 of 4 moves. 0.7.0 has it too.

**Promise.** A version of weight 0 gets only the gathers that name it, unless every version has that weight. It takes the place of others only on the evidence that `not_found` needs.

**Cause.** `Directory::MayLackWeightedVersion` omits the last test of `DescribeUncertainty`: `divided_end_time_`, `missed_push_end_time_` and `HasBeenPaused`. So the fix of [K2118](bug-2118-move-during-short-outage-of-lead.md) does not reach the choice of a version.

**Fix.** Both use `MayHaveMissedChanges`.

**Tests.** `AbsenceTest.VersionOfWeightZeroDoesNotReplaceOneThatMayStillRun`. Script: `operations/missed_push_chooses_version_of_weight_zero`.
