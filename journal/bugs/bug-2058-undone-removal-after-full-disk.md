# K2058: A receiver whose disk was full before an undone removal erases its manifests

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the fixes for undone removals.

**Symptom** As in [K1992](bug-1992-undone-removal-of-stopped-receiver.md), if the disk was full while a coflow expired or the daemon caught up. 0.7.0 has the bug too.

**Cause** The owner reported a synced version that its disk never got: that of an erased fact, or of the watermark of its catch-up. So the disk looked rolled back.

**Fix** Both count only if they are durable.

**Tests** `OrphanTest.ReceiverThatCouldNotWriteKeepsItsManifestsAfterAnUndoneRemoval`, `history/undone_removal_after_full_disk_loses_flows`.
