# K721: The upgrade after a rollback ignores a release that 0.3.0 confirmed in between

Status: partly fixed
Severity: wrong answer

Remaining: After a partial rollback to 0.3.0, the next upgrade undoes a release there that was partial or whose tombstone has expired

**Found by** the independent, model-run test of the store.

**Symptom.** A converted coflow is released on 0.3.0 after a partial rollback. After the next upgrade it is read again
(S9).

**Cause.** The conversion skipped every key that it had converted before.

**Fix.** A tombstone now releases such a coflow. Once 0.3.0 has expired the tombstone, the directory equals one from
before the coflow.

**Cost.** None.

**Tests.** `ConversionTest.ReleaseAfterARollbackIsConverted`. `store/upgrade_undoes_partial_release` is expected to fail. Script:
`store/upgrade_ignores_release_after_rollback`.
