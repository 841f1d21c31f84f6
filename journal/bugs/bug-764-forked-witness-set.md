# K764: A host that is restored with an old cluster file makes its current witnesses discard its manifests

Status: fixed
Severity: lost data

**Found by** a test of the epoch rule of K903, and then shown on real daemons.

**Symptom.** B4. A host starts with an old disk, and with a cluster file that declares all witnesses on that disk removed and omits the later ones. After
the file is corrected and the host restarts, every flow that it has received since the backup is lost.

**Cause.** With all votes waived, it changed to a set without witnesses, which had a higher version than the current one. The current witnesses adopted it, and discarded their replicas.
A first fix gave up such a set if a later watermark appeared, which needed an election between the backup and the restore.

**Fix.** Nothing waives a vote, so the host commits nothing under the old file; see [directory-votes.md](../directory-votes.md).

**Tests.** `LostCommitTest.BackupWithItsOldClusterFileForksNoWitnessSet`. Scripts: `operations/restored_cluster_file_forks_witness_set` and `operations/forked_witness_set_has_the_higher_epoch`.
