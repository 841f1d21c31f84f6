# K1990b: A flow that is released before it arrives, while the lead is removed, is delivered after the undo

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for undone removals, with [K1990](bug-1990-undone-removal-forgets-released-flow.md).

**Symptom** Promise S9. While the lead of a `finish_late` coflow is in `removed_host_ids`, the `Release` of a flow that has not arrived succeeds. After the undo, that flow is delivered, once.
With a lead that is only silent, that `Release` fails with "nothing was released".

**Cause** By the code. `Readers::CheckReleasedFlows` accepts any id once the holding `HasOutcome`, and `Inventory::ResumeHolding` resets `unreleased_missing_flows`.

**Fix** That release makes the closing final, in the receiver's fact. If the removal is undone, the coflow misses, as it does after the release of the whole holding. A bulk coflow without `finish_late` had the bug too.
See [undone removals](../undone-removals.md).

**Tests** `RevokedReportTest.FlowThatIsReleasedBeforeItArrivesIsNotDeliveredAfterAnUndoneRemoval`, `history/undone_removal_forgets_released_flow.py --absent`.
