# K908: After one restored disk, a released flow that was moved is reported as lost

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S6, S8. `Read` fails with `data_loss` and says that the move was lost. The flow was read and released, and the record of that
has expired.

**Cause.** The receiver recorded the lead's flow count in a holding without a manifest, which then looked shorter than its list.

**Fix.** It records that count only in a sealed holding. Any other has no record, so `Read` fails with `outcome_unknown`.

**Cost.** None.

**Tests.** `EndedCoflowTest.ForgottenReleaseOfAMovedFlowIsNotReportedAsALoss`, which failed without the fix, and
`history/released_moved_flow_reported_as_data_loss`.
