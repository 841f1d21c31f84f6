# K920: A coflow that completes on both sides of a rollback to 0.3.0 is delivered again after its release

Status: partly fixed
Severity: wrong answer

Remaining: The release is still undone if 0.4.0 or 0.5.0 made the first upgrade, or if the receiver is rolled back to a directory that stays shorter than the converted one

**Found by** a reading of the code in the independent, model-run test of the store, and then shown on daemons.

**Symptom.** S9. A bulk coflow is open at the upgrade from 0.3.0, and completes. After a rollback of all hosts but one, it completes again
and is released. Once 0.3.0 has expired its tombstone, the next upgrade delivers the flows from the facts and the copy on that one host.

**Cause.** The fix of K721 quarantined only facts that a conversion had written. A coflow that was still open at the upgrade writes its
facts itself.

**Fix.** A holding from a log of 0.3.0 keeps the sequence of its first record even if it was not sealed. One without such a record notes
that its lead has resumed the coflow, as it has for each that 0.3.0 opened. It is quarantined if a log of 0.3.0 lacks it and is longer than
every converted one.

**Cost.** 13 bytes in the fact of a resumed coflow. A shorter log cannot be told from a backup, whose restore must keep the flows readable.
So the release is still undone if the receiver is rolled back to a directory that stays shorter than the converted one, or if 0.4.0 or 0.5.0
wrote the fact. Both need old disks on several hosts, which is beyond the fault model.

**Tests.** `ConversionTest.ResumedCoflowThatALaterLogLacksMayHaveBeenReleased` fails without the fix. Script:
`store/upgrade_redelivers_resumed_coflow`.
`store/upgrade_redelivers_coflow_of_previous_release` is expected to fail.
