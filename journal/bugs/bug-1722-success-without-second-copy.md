# K1722: `Send` succeeds while the receiver knows that the flow has no second copy

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** Promises S1 and S2. A receiver has sealed its manifest, and the holder returns with an empty disk. The coflow completes during the
repair, and the receiver's disk loss gives `data_loss`.

**Cause.** Only an open manifest waited for second copies, and only an absent flow revoked a report.

**Fix.** The repairer marks the flows of a sealed manifest too, which revokes the report. They keep the priority of a repair. After the success, a
repeated `Send` waits until its own host or the holder has a copy. See [One condition for reports and receipts](../revocable-reports.md).

**Cost.** The restart of a holder delays the success until it has confirmed its copies, and its loss until they are rebuilt.

**Tests.** `RevokedReportTest.SealedReceiverDelaysTheSuccessUntilTheCopyIsRebuilt`, `RevokedReportTest.RepeatedSendWaitsForTheRebuiltCopy`,
`history/coflow_completes_without_second_copy`.
