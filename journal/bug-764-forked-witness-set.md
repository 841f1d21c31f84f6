# K764: A host that is restored with an old cluster file makes its current witnesses discard its manifests

Status: partly fixed
Severity: lost data
Remaining: It still does if the host had no election between the backup and the restore, and otherwise the coflows that it completed with the old file are lost.

**Found by** a test of the epoch rule of K903, and then shown on real daemons.

**Symptom.** B4. A host starts with an old disk, and with a cluster file that declares all witnesses on that disk removed and omits the later ones. After
the file is corrected and the host restarts, every flow that it has received since the backup is lost.

**Cause.** With all votes waived, it changed to a set without witnesses. That set had a higher version than the current one, which had not changed for some
epochs. The current witnesses therefore adopted it, and discarded their replicas.

**Fix.** A searching owner without witnesses gives up its set and its watermark if a host has an older set and a watermark of a later epoch. No
incarnation could have written that after a valid change.

Without such an epoch, the returning hosts look like witnesses that were wrongly declared removed while the owner's disk was current, and there the
owner's set must win. Giving it up for any older set with a watermark was tried, and made a released flow readable again in
`LostCommitTest.ReturningOnlyWitnessUndoesNoRelease`. A durable record of the owner's watermark at the change could tell the two apart, and was not built.

**Cost.** The later watermark erases the facts that the host wrote with the old file.

**Tests.** `LostCommitTest.OwnerWhoseOnlyWitnessIsWaivedIsSupersededByItsLaterWitnesses` and `operations/restored_cluster_file_forks_witness_set`, which both
failed without the fix. `operations/forked_witness_set_has_the_higher_epoch` is expected to fail.
