# K720: A backup of 0.3.0 from before a disk replacement undoes its releases

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the store.

**Symptom.** After the upgrade, a host is restored from a backup of its earlier disk. Released flows are read as
complete (O12).

**Cause.** A directory that was no prefix of the converted log was taken for one from after a rollback.

**Fix.** Only a directory that continues the converted log is converted at once. Any other is quarantined.

**Cost.** A rollback to an empty directory needs `--confirm-rollback`.

**Tests.** `ConversionTest.CoflowsOfAnUnrelatedLogNeedTheConfirmationOfARollback`. Script:
`store/upgrade_converts_backup_of_replaced_disk`.
