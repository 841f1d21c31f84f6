# K2170: A rollback during an undone removal undoes the host's last release

Status: fixed
Severity: wrong answer

**Found by** a review of the fix of [K1992](bug-1992-undone-removal-of-stopped-receiver.md), which caused it, and then shown in the simulator. It was listed as a case of U8, and was in no release.

**Symptom** A receiver stops just after a `Release` has succeeded, and is in `removed_host_ids` for `copy_retention`. It returns with an undeclared rollback to just before the release, and `Read` delivers the flows again.

**Cause** The witnesses got the synced version only after the reply, and stored it up to 5 s later. Without it, the disk looked current.

**Fix** A `Release` succeeds only once a write quorum has stored the synced version, and its watermark; see [undone removals](../undone-removals.md).

**Cost** A second commit. A synchronous `Release` takes one more round trip and sync. Asynchronous ones share at most five such commits a second, and reply up to 0.4 s later.
It holds once the witnesses are upgraded, and the host has caught up after its start.

**Tests** `OrphanTest.RollbackToJustBeforeTheLastReleaseDuringAnUndoneRemovalUndoesNoRelease`.
