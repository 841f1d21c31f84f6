# K927: The loss of a disk during a lazy release is reported as lost data

Status: partly fixed
Severity: wrong answer

Remaining: A release that the witnesses cannot write for 4 s still frees the copies, so the loss of the receiver's disk before its commit is reported as lost data

**Found by** the independent, model-run test of stored coflows.

**Symptom.** O4, O22, S6. A receiver loses its disk just after `ReleaseAsync`. It returns with the manifest unreleased and finds no copy, so
`Read` fails with `data_loss` and `flows_lost` rises after the loss of one host.

**Cause.** The holders were told of the release before any witness had it.

**Fix.** Receipts free the copies of a sealed manifest only once a write quorum has synced the release. A response to a heartbeat also does
if the witnesses respond, but have not synced it for twice `outcome_timeout`: they may need the space of those copies. A lazy `Release`
returns after its Receipts have left, so the senders' quotas are free by then.

**Cost.** A lazy release takes 40 ms longer, and a second Receipt for each flow. One of more than four flows that directly follows the
success takes a sync of the witnesses within 5 ms instead. The false report remains possible while a quorum of the witnesses cannot write.

**Tests.** `QuorumTest.DiskLossDuringALazyReleaseIsNoDataLoss` fails without the fix. Script:
`history/uncommitted_release_reported_as_data_loss`.
`store/release_on_full_witness_reported_as_data_loss` is expected to fail.
