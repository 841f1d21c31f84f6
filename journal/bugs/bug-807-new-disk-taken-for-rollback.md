# K807: A replaced disk is taken for a directory of 0.3.0, and converted coflows are quarantined

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the store's fixes. The fix of K721 caused it.

**Symptom.** O4, S3. An upgraded host starts on an empty disk while its peers are silent, some of its `Send`s miss, and it restarts. `Read`
of a coflow from 0.3.0 then says that it may have been released after a rollback.

**Cause.** Any log with a sequence and without a live record of a later format counted as one of 0.3.0.

**Fix.** The log must also have a segment of version 1 or 2. A failed start can raise that version, so a record or a group kind of those versions counts too.

**Cost.** None.

**Tests.** `ConversionTest.NewDiskWhoseRecordsWereAllDroppedIsNoRollback` fails without the fix. Script: `store/upgrade_mistakes_new_disk_for_rollback`.
