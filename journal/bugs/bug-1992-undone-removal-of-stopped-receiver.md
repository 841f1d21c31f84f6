# K1992: A receiver that was down during an undone removal erases the manifests on its intact disk

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the fixes for undone removals.

**Promise** Nothing acknowledged is lost (B4, S3). "An owner that is listed again rewrites its facts up to that version" (`src/core/replication/README.md`).

**Symptom** A receiver is killed or stopped cleanly, and is in `removed_host_ids` for longer than `copy_retention`. It is listed again, and starts with its intact disk. `Read` of its complete coflows fails for good with
`kOutcomeUnknown`: "has succeeded, but neither host 0 nor its witnesses have a record of flows that it received". The flows and their copies are orphans, which are erased after `orphan_retention`.
This needs one write of a fact in the last seconds before the stop, as on any busy host, and then hits the older coflows too. The running coflows that the host leads are forgotten as well.
If the daemon was idle for 15 s before the kill, or only cut off, `Read` returns the flows. 0.7.0 has the bug too.

**Cause** By the code. The deputy leaves the witnesses' watermark in the set as `erased_version`. The owner saves its own watermark lazily (`kWatermarkSaveInterval`), and a clean stop does not save it. So after the start it is below `erased_version`, and
`FactLog::EraseObsoleteFacts` erases every fact up to that version, also those far below the stored watermark. `FinishMerge` calls it before `AddRewrites`, so the fix of K1945 finds nothing to rewrite. `HandleScanEnd` makes the same comparison.

**Fix** The witnesses keep the last version that the owner has synced. A disk that has it is current, and keeps the facts that a deputy has erased; see [undone removals](../undone-removals.md), which also has the attempt that failed.

**Cost** About 11 bytes in each WitnessWrite, and one more such frame after a `Release`, at most five times a second. The fix holds once the owner and its witnesses are upgraded.

**Tests** `OrphanTest.ReceiverWithAnIntactDiskKeepsItsManifestsAfterAnUndoneRemoval`, `RollbackDuringAnUndoneRemovalUndoesNoRelease`, `history/undone_removal_of_stopped_receiver_loses_flows`.
