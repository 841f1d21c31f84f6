# K1990: After an undone removal of the lead, Read returns a flow that was read and released

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for undone removals.

**Promise** Each flow is delivered exactly once, and a release that has returned survives (B3, S9).

**Symptom** While the lead of a `finish_late` coflow is silent, a receiver reads a flow with `allow_unknown_status`, releases it, and restarts with its disk. The lead is then listed in `removed_host_ids`, which is undone.
The job repeats the `Send` that has failed with `kOutcomeUnknown`, the coflow finishes late, and `Read` returns the released flow again. Without the removal it does not.
On 0.7.0 the coflow of this script does not go on after the undo, so nothing is delivered.

**Cause** By the code. The restart suspends the holding, with a manifest that has the released entries. The removal closes it, and `Inventory::RecordOutcome` discards the manifest of a suspended holding,
releases included, as if no list could follow. `ResumeHolding` then opens the empty manifest.

**Fix** The new manifest keeps the released entries while the outcome is not final. [K1990b](bug-1990b-release-of-absent-flow-during-removal.md) had another cause.

**Tests** `RevokedReportTest.ReleaseOfAFlowSurvivesARestartAndAnUndoneRemovalOfTheLead`, `history/undone_removal_forgets_released_flow`.
