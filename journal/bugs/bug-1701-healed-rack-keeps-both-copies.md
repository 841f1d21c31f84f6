# K1701: After a rack's partition heals, `Send` succeeds with both copies in that rack

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of stored coflows.

**Symptom.** Promises Z1 and S3. Flows are sent within a partitioned rack, and the coflow completes 30 s after the heal. The loss of that rack then
gives `data_loss`.

**Cause.** The receiver checked a flow's holder only when it stored the flow.

**Fix.** `CopyPlacement` has a version, which grows when the rule applies again, and at each reload. A running coflow then checks its holders in
slices, and withholds or revokes its report until the misplaced flows are copied. See [One condition for reports and
receipts](../revocable-reports.md).

**Cost.** The coflow waits for those copies.

**Tests.** `RevokedReportTest.FlowSentWithinAPartitionedRackIsCopiedOutAfterTheHeal`, `fleet/healed_rack_completes_with_one_rack`.
