# K923: A repair overwrites a blob after one read error, before it has a verified replacement

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the core.

**Symptom.** S3. One read of a receiver's blob fails, and the holder's copy is damaged or is lost during the repair. The flow is lost,
although the receiver's bytes were intact.

**Cause.** The repair truncated the blob, and cancelled its record, with the first bytes that it got. The fix of K46 covered only the
holder's copy.

**Fix.** The repair writes a second file, and renames it once it is verified and synced. The record stays. If the disk has no space for
both, the repair waits until three reads or a checksum have confirmed the damage, and then overwrites the blob.

**Cost.** The space of the flow during its repair, and one more sync of the directory.

**Tests.** `DamagedCopyTest.FailedRepairKeepsABlobThatWasOnlyUnreadable` fails without the fix, and
`.DamagedBlobIsRepairedWithoutSpaceForASecondFile` guards the reverse. Script: `store/repair_overwrites_intact_blob`, with both faults.
