# K1990b: A flow that is released before it arrives, while the lead is removed, is delivered after the undo

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for undone removals, with [K1990](bug-1990-undone-removal-forgets-released-flow.md).

**Symptom** Promise S9. While the lead of a `finish_late` coflow is in `removed_host_ids`, the `Release` of a flow that has not arrived succeeds. After the undo, that flow is delivered, once.
With a lead that is only silent, that `Release` fails with "nothing was released".

**Cause** By the code. `Readers::CheckReleasedFlows` accepts any id once the holding `HasOutcome`, and `Inventory::ResumeHolding` resets `unreleased_missing_flows`.

**Fix**, not tried. Record the release of an absent flow so that it outlives the resumption. A refusal while `IsClosedWithoutLead` is simpler, but would last for the whole retention if the removal is permanent.

**Tests** `tests/reproductions/history/undone_removal_forgets_released_flow.py --absent` is expected to fail.
