# K927: The loss of a disk during a lazy release is reported as lost data

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** O4, O22, S6. A receiver loses its disk just after `ReleaseAsync`. It returns with the manifest unreleased and finds no copy, so
`Read` fails with `data_loss` and `flows_lost` rises after the loss of one host.

**Cause.** The holders were told of the release before any witness had it.

**Fix.** Receipts free the copies of a sealed manifest only once a write quorum has synced the release. A response to a heartbeat also does
if the witnesses respond, but have not synced it for twice `outcome_timeout`: they may need the space of those copies. A lazy `Release`
returns after its Receipts have left, so the senders' quotas are free by then.

Such a response marks the release as pending, and the holder logs a tombstone with the key of each copy's group. A full disk therefore writes it in the frame that drops the copy.
The holder reports its tombstones, and acknowledges no search until the receiver has acknowledged them. A receiver that has lost flows of such a coflow repeats the release.

**Cost.** A lazy release takes 40 ms longer, and a second Receipt for each flow. One of more than four flows that directly follows the
success takes a sync of the witnesses within 5 ms instead. A new frame, 39, and a new record, 18, which takes about 30 bytes of a full disk's reserve for each copy.
A holder with tombstones finishes no drain. A holder that still runs 0.5.0 keeps none.

**Tests.** `QuorumTest.DiskLossDuringALazyReleaseIsNoDataLoss` and `PendingReleaseLossTest.HolderRepeatsTheReleaseForWhichItFreedItsCopy` fail without the fix. Scripts:
`history/uncommitted_release_reported_as_data_loss` and `store/release_on_full_witness_reported_as_data_loss`.
