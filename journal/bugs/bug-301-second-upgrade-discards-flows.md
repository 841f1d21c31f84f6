# K301: An upgrade after a partial rollback discards flows

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of operations.

**Symptom.** After an upgrade from 0.3.0 is rolled back on all hosts but one, the next upgrade discards the
flows that were received in between.

**Cause.** The remaining replica has a real watermark, so the owner's records of 0.3.0 count as an old disk
and are not converted.

**Fix.** A conversion writes a lasting fact with its keys, the last sequence of the log, and its oldest coflow. A backup is a prefix of that
log. A coflow with a later sequence, in a directory with the same oldest coflow, is therefore from after a rollback, and is converted.

For any other coflow, no rule can decide. Release 0.3.0 keeps no lasting record of a release, so "received after a rollback to an older
directory" and "in a backup, and released before the upgrade" can leave the same bytes on every disk. The first must be delivered, and the second
must not. Such a coflow is now converted and quarantined: it keeps two copies, and its `Read` fails with an error that names the remedy.
The operator knows which case it is, and either starts `coflowd --confirm-rollback` or releases it.

**What failed.** The sequence alone discarded the flows after a rollback to an empty directory. A holder's copy was rejected as proof,
because a holder that was down during the release has one too.

**Cost.** About 10 bytes for each converted coflow, for good, on the host and its witnesses. A restored backup of 0.3.0 holds
storage for its quarantined coflows until they are released.

**Tests.** `ConversionTest.OlderBackupAndStaleCopiesUndoNoReleaseFromBeforeTheUpgrade`.
A rollback is no longer supported: such a directory is refused, as in [K920](bug-920-rollback-redelivers-resumed-coflow.md), and the merge is deleted with its tests.
