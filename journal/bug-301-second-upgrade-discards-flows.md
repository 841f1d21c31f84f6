# K301: An upgrade after a partial rollback discards flows

Status: partly fixed

**Found by** the independent, model-run test of operations.

**Symptom.** After an upgrade from 0.3.0 is rolled back on all hosts but one, the next upgrade discards the
flows that were received in between.

**Cause.** The remaining replica has a real watermark, so the owner's records of 0.3.0 count as an old disk
and are not converted.

**Fix.** A conversion writes a lasting fact with its keys and the last sequence of the log. A backup is a prefix of that log, so a
coflow with a later sequence is from after a rollback, and is converted.

**Still open.** After a rollback to an older backup, or to an empty directory, new coflows reuse those sequences. The disk then
looks like a backup whose coflows were released before the upgrade, which must not return. The same holds if 0.4.0 or 0.5.0 made the first
conversion. The manual therefore requires a rollback of every host.

**Cost.** About 10 bytes for each converted coflow, for good, on the host and its witnesses.

**Tests.** `ConversionTest.CoflowsFromAfterARollbackAreConverted`, `ConversionTest.OlderBackupAndStaleCopiesUndoNoReleaseFromBeforeTheUpgrade`.
`tests/reproductions/operations/second_upgrade_discards_flows.py` holds;
`tests/reproductions/operations/upgrade_after_rollback_to_empty_directory.py` is expected to fail.
