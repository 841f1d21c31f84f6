# K2013: A restored receiver that crashes just after its catch-up erases its orphans

Status: fixed
Severity: lost data

**Found by** the simulator: seed 6500030 of `operations`.

**Symptom** A receiver is removed for longer than `copy_retention`, and the operator prunes its copies. It returns from a backup, and is killed 16 ms after its start. Its flow is then erased, and is no orphan.

**Cause** The first incarnation made the holding an orphan, and recorded its end with an empty manifest. The witnesses got that fact, but the disk had not synced the orphan record. With a fact, the next incarnation trusted only that record.

**Fix** The loader also asks `MayHaveLostManifest` for an unsealed, unreleased fact without flows.

**Tests** `OrphanTest.RestoredReceiverThatCrashesBeforeItsOrphanRecordErasesNothing`.
