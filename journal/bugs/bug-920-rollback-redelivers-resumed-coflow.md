# K920: A coflow that completes on both sides of a rollback to 0.3.0 is delivered again after its release

Status: fixed
Severity: wrong answer

**Found by** a reading of the code in the independent, model-run test of the store, and then shown on daemons.

**Symptom.** S9. A bulk coflow is open at the upgrade from 0.3.0, and completes. After a rollback of all hosts but one, it completes again
and is released. Once 0.3.0 has expired its tombstone, the next upgrade delivers the flows from the facts and the copy on that one host.

**Cause.** The fix of K721 quarantined only facts that a conversion had written. A coflow that was still open at the upgrade writes its
facts itself.

**Fix.** Rollbacks are no longer supported. A host that has had facts refuses a directory that 0.3.0 or an earlier release wrote last, unless it is an unchanged copy of
the converted one; see [recovered-coflows.md](../recovered-coflows.md#migration).

**The fix of 0.6.0.** A holding from a log of 0.3.0 keeps the sequence of its first record even if it was not sealed. One without such a record notes
that its lead has resumed the coflow, as it has for each that 0.3.0 opened. It is quarantined if a log of 0.3.0 lacks it and is longer than
every converted one.

**Cost.** 13 bytes in the fact of a resumed coflow. A shorter log cannot be told from a backup, whose restore must keep the flows readable.
So the release is still undone if the receiver is rolled back to a directory that stays shorter than the converted one, or if 0.4.0 or 0.5.0
wrote the fact. Both need old disks on several hosts, which is beyond the fault model.

**What failed.** Two wider rules quarantined each resumed coflow that the log lacks, and each bulk one after a conversion by 0.4.0 or 0.5.0. Both make the failing script
hold, but also fail the `Read` after one restored backup, which S3 and O12 forbid:

- Applied always, the rule fails the test below.
- Applied only if two of the three witnesses have no watermark, it passes the tests. But on daemons it also quarantined both coflows when only the receiver
  was restored, just after a run of 0.5.0. That release probably had not yet stored the watermarks (K66).

**Why no rule is complete.** Once its tombstones have expired, no directory of 0.3.0 has a record of the second completion. If the witnesses missed the rollback, the receiver then has
a log that lacks the coflow, and witnesses with its unreleased success. So has a receiver that alone was restored to a backup from before the `Open`, and that one must deliver the flows.
Only the length of the converted log separates the two, and 0.4.0 and 0.5.0 did not record it. A rollback that includes the witnesses could perhaps be recognized by their
lack of facts; that was not tried.

**Tests.** `ConversionTest.RolledBackDirectoryIsRefusedUntilTheUpgradedOneReturns`. Script: `store/upgrade_redelivers_coflow_of_previous_release`.
