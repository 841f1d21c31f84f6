# K904: A `Read` that waits for a repair omits or repeats a flow

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** B1, B3. A `Read` with `allow_unknown_status` returns `complete` without one of the flows, or returns one flow twice.

**Cause.** `Readers::CollectFlows` kept its position and its results across waits, although a success could arrive or a new list could
reorder the manifest.

**Fix.** It starts again when the holding's state changes, the holding is opened again, or a success becomes known. It takes the success
from the same outcome as the reply's status. A list that opens the holding also ends the lead's silence, so the `Read` goes on waiting.

**Cost.** None.

**Tests.** `ReadDuringRepairTest.SuccessDuringTheWaitLeavesNoFlowMissing` and `ReopenedHoldingReturnsEachFlowOnce`, which failed without the
fix. Scripts: `history/waiting_read_reports_complete_without_flow`, `history/waiting_read_returns_flow_twice`.
The first two versions of the first test did not reach the bug; the present one was run without the restart of the collection, and failed.
