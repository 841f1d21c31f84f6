# K727: A coflow that was open at the first upgrade and completed after the rollback is lost at the second

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the store.

**Symptom.** A bulk coflow is open at the upgrade, and completes on 0.3.0 after a partial rollback. After the next
upgrade it is unreadable (B4).

**Cause.** The first conversion recorded its key without writing a manifest, and the second skipped that key.

**Fix.** A key is recorded only with its facts. The second conversion then quarantines the coflow until
`--confirm-rollback`.

**Cost.** None.

**Tests.** `ConversionTest.CoflowThatWasOpenAtTheUpgradeAndCompletedAfterARollbackIsConverted`. The one run of the
script after the fix missed its trigger. Script: `store/upgrade_discards_coflow_completed_after_rollback`.
