# K990: Of three hosts, the third commits nothing while one is draining and one is down

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes to drains.

**Symptom.** O4, S7: stored coflows miss, and `Release` is `unavailable`.

**Cause.** The first fix of K777 discounted a witness's acknowledgements from the start of its drain.

**Fix.** A draining host votes like any other until its last step removes it from the set, and that step waits while another witness is lost; see [directory-votes.md](../directory-votes.md).

**Tests.** `DrainedWitnessTest.UnfinishedDrainChangesNoQuorum` and `.HostThatCannotFinishItsDrainStillConfirmsCommits`. Script: `history/unfinished_drain_stops_commits`.
