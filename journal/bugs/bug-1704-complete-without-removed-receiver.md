# K1704: A coflow becomes `complete` long after its receiver was removed for good

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** Promises B1 and S1. A receiver has synced its flows, and is lost and removed. The coflow completes 20 s later, and `MoveReceiver` gives
`conflict`.

**Cause.** The lead kept a receiver's report until that host restarted, whatever the cluster file said.

**Fix.** A report counts only while the lead's cluster file lists the receiver, or once its deputy has shown a release. A receiver that is listed
again gets a nonce, and so commits its manifest and reports again.

**Cost.** The job must move the flows, or the coflow misses.

**Tests.** `RevokedReportTest.RemovedReceiverIsMovedBeforeTheSuccess`, `RevokedReportTest.ReceiverReportsAgainOnceItsRemovalIsUndone`,
`history/coflow_completes_without_removed_receiver`.
