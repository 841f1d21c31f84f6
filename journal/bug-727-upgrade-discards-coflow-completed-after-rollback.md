# K727: A coflow that was open at the first upgrade and completed after the rollback is lost at the second

Status: partly fixed
Severity: lost data

Remaining: After a partial rollback to 0.3.0, the next upgrade still loses a coflow that had no flow at the first (K760)

**Found by** the independent, model-run test of the store.

**Symptom.** A bulk coflow is open at the upgrade, and completes on 0.3.0 after a partial rollback. After the next
upgrade it is unreadable (B4).

**Cause.** The first conversion recorded its key without writing a manifest, and the second skipped that key.

**Fix.** A key is recorded only with its facts. The second conversion then quarantines the coflow until
`--confirm-rollback`.

**Cost.** None.

**Tests.** `ConversionTest.CoflowThatWasOpenAtTheUpgradeAndCompletedAfterARollbackIsConverted`. The script still fails. Script: `store/upgrade_discards_coflow_completed_after_rollback`.
