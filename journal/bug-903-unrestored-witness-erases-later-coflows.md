# K903: A host that missed the restore of a cluster erases the coflows that were completed since

Status: partly fixed
Severity: lost data
Remaining: It still does if most witnesses were declared removed meanwhile, as in a cluster of two, and one returns with its disk, or if the wall clock has gone backward.

**Found by** reading the code for K839, and then shown on real daemons.

**Symptom.** P1, after a fault beyond the model. An owner and two witnesses return to backups and complete new coflows. The third witness
then returns with a disk from between the backup and the restore. The owner reports that another daemon has replaced it, and after the
restart that this error asks for, the new coflows are gone.

**Cause.** The restore also undid the epochs, so the new facts had lower versions than the third witness's watermark, and counted as erased.

**Fix.** An owner's first ballot after its search is at least the Unix time of its start in seconds. Any higher ballot is legal in Paxos, so
no promise inside the fault model depends on that clock. An owner keeps the next epoch if it has no witnesses, or most of them are waived or have
lost its set: its election may have missed the current witnesses, which must still supersede it.

Raising the epoch despite any waiver was tried. `operations/removed_unrestored_witness_of_two_hosts` then holds, but
`LostCommitTest.OwnerWhoseOnlyWitnessIsWaivedIsSupersededByItsLaterWitnesses` loses every flow since its backup, after only one restored disk. The owner
has the same disk, the same cluster file and no response in both runs, so no choice of its epoch is right in both.

The epoch can also go backward if the wall clock is behind an earlier start's, or there was more than one election a second since that
start. No running host then has anything that is later than the backups. All these cases need several restored disks, and are a part of K2.

**Cost.** The facts that only the third witness has are overwritten, except for its releases. That already happened if no election lay
between the backup and the restore.

**Tests.** `operations/host_that_missed_restore_erases_flows`, from the independent, model-run test of the operator's tools, which found it too.
Also `LostCommitTest.WitnessThatMissedARestoreErasesNoLaterCoflow` and `operations/unrestored_witness_erases_later_coflows`. Both
failed without the fix.
So did `LostCommitTest.WitnessThatWasRemovedDuringARestoreErasesNoLaterCoflow` and `operations/removed_unrestored_witness_erases_later_coflows`
while any waived witness kept the epoch low, as did `operations/removed_unrestored_witness_of_three_hosts`.
`operations/removed_unrestored_witness_of_two_hosts` is expected to fail.
