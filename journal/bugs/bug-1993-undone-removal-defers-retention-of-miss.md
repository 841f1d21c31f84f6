# K1993: A receiver that restarts after an undone removal of its lead does not record the miss

Status: fixed
Severity: leaked quota

**Found by** the independent, model-run test of the fixes for undone removals.

**Promise** Each receiver releases its flows `retention` after the coflow ends (`docs/stored-coflows.md#retention`), and a `Send` of a missed coflow fails with `kMissed`.

**Symptom** A receiver closes an unsealed holding because the lead is in `removed_host_ids`, and stops. The removal is undone, and the bulk coflow is cancelled. After the receiver's start, `Read` reports the miss, but
`Send` gives `kOutcomeUnknown`, and the flows outlast their retention of 5 s for the whole 30 s of the test. By the code they stay for the coflow's whole timeout, up to 24 h.
0.7.0 gives the same result for `Send`, but frees the flows.

**Cause** By the code. The lead's announcement arrives during the catch-up, when `Receiver::HandleStatus` has no closed holding to record it in. The follower keeps it in `early_statuses_`.
`UpdateLeadRemoval` then creates a view that is finished from the start, so its `QueryLead` sends nothing, and nothing copies the outcome of a view in `closed_views_` to the holding.
The holding stays `IsClosedWithoutLead` with an `open_count` of 0, whose retention the fix of K1943 defers.

**Fix** A receiver [follows the listed lead](../undone-removals.md) of every holding that it has closed without it, and records the outcome of that view. The retention starts then.

**Tests** `RevokedReportTest.ReceiverThatIsDownAtTheEndOfARemovalRecordsTheMiss`, `history/undone_removal_defers_retention_of_miss`.
