# K1942: After the removal of a lead is undone, it ignores the reports of a receiver for good

Status: fixed
Severity: hang

**Found by** the independent, model-run test of the fixes for stored data.

**Promise** "If the lead is listed again, the coflow goes on" (`docs/stored-coflows.md#retention`; S17).

**Symptom** A receiver has revoked its report of a bulk coflow, because a holder has lost its disk. Before it reports again, the lead is cut off and listed in `removed_host_ids`, which is then undone.
All flows arrive and have two copies, and the repair gauges are 0, but the coflow stays unfinished and its `Send`s wait. A restart of the receiver completes it. 0.7.0 completes it.

**Cause** `revocation_count` is in the receiver's view, which is destroyed when the removal closes the holding. `Receiver::ResumeHolding` creates a view that counts from 0.
`LedCoflow::HandleReport` keeps the maximum of `(revocation_count, synced_flow_count)`, and resets it only when the receiver restarts. So (1, 0) outranks every later report.
For the same reason, an earlier (1, n) makes the lead ignore the new view's first revocation.

**Fix** The holding keeps the count, and each new view starts from it. The view of a released holding had the same mistake.

**Tests** `RevokedReportTest.ReportThatFollowsAnUndoneRemovalOutranksEarlierRevocations`, `history/undone_removal_keeps_revoked_report`.
