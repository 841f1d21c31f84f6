# K1945: After an undone removal, the loss of a receiver's disk loses its earlier manifests

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the fixes for stored data.

**Promise** Unreleased data survives the loss of any one host (S3, O4), once the repair gauges are 0 (O5).

**Symptom** A receiver is cut off and in `removed_host_ids` for longer than `copy_retention`, and is then listed again. Its flows are readable, its witnesses have its facts again, no host has orphans, and all gauges are 0.
If it loses its disk later, `Read` of each coflow from before the removal fails for good with `kOutcomeUnknown`: "has succeeded, but neither host 0 nor its witnesses have a record of flows that it received".
A restart of the receiver in between does not help. 0.7.0 has the bug too.

**Cause** By the code. The deputy erases the facts, and leaves its watermark in the set as `erased_version`. The owner returns, adopts that set, and sends its facts to the witnesses with their old versions (`FactLog::HandleScanEnd`).
It keeps them only because its own watermark is not below `erased_version`. An empty directory has no watermark, so `FactLog::EraseObsoleteFacts` erases every fact up to that version after the merge.

**Fix** An owner rewrites its facts up to the set's `erased_version`, once it is elected with that set and in each catch-up. `lagging_witnesses` is above 0 until the witnesses have synced them.
The cost is one more write of each such fact.

**Tests** `MembershipTest.FactsThatADeputyHasErasedSurviveADiskLossAfterTheRemovalIsUndone`, which failed without the fix.
`tests/reproductions/history/undone_removal_loses_manifest_with_disk.py`: before the fix, broken in 4 of 4 runs, one of them with `--restart`, and in 1 of 1 on 0.7.0; the control held in 2 of 2.
