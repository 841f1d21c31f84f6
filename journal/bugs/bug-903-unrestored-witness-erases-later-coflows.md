# K903: A host that missed the restore of a cluster erases the coflows that were completed since

Status: fixed
Severity: lost data

**Found by** reading the code for K839, and then shown on real daemons.

**Symptom.** P1. An owner and two witnesses return to backups and complete new coflows. The third witness then returns with a disk from between the backup and the restore. The owner
reports that another daemon has replaced it, and after the restart that this error asks for, the new coflows are gone.

**Cause.** The restore also undid the epochs, so the new facts had lower versions than the third witness's watermark, and counted as erased.

**Fix.** The restored directories have no quorum. `coflow recover` starts a new history, in which no earlier watermark counts; see [directory-votes.md](../directory-votes.md).

The first fix remains for undeclared rollbacks of block devices: an epoch is at least the Unix time of the daemon's start in seconds. It had needed an exception for waived votes, without which it caused K764.

**Tests.** `LostCommitTest.WitnessThatWasRemovedDuringARestoreErasesNoLaterCoflow` and `.WitnessThatMissedARestoreErasesNoLaterCoflow`. Scripts in `operations`: `host_that_missed_restore_erases_flows`,
`unrestored_witness_erases_later_coflows`, `removed_unrestored_witness_erases_later_coflows`, `removed_unrestored_witness_of_three_hosts` and `removed_unrestored_witness_of_two_hosts`.
