# K1703: `Send` succeeds for a flow that the receiver has already reported as lost

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** Promises B4 and S3. Both copies of a flow are lost after the success. The job repeats its `Send`, which succeeds, and `Read` still gives
`data_loss`.

**Cause.** A Receipt accepted any attempt of the manifest, whatever the state of its bytes.

**Fix.** `ReceiptSender` accepts a flow only while it is synced on the receiver. For a lost flow it sends a CopyRequest to the sender, which writes
its copy and returns it, so the `Send` restores the flow. A sender that keeps no copy, because it is the receiver or in its rack, fails with
`data_loss`. No frame has changed.

**Cost.** A `Send` whose flow is being fetched waits for that, and fails with `outcome_unknown` after five times `outcome_timeout`. On a sender of
0.7.0 it waits for as long as the flow is absent.

**Tests.** `RevokedReportTest.RepeatedSendRestoresALostFlow`, `RevokedReportTest.RepeatedLocalSendOfALostFlowFails`,
`history/send_succeeds_for_lost_flow`.
