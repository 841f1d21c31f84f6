# K720: A backup of 0.3.0 from before a disk replacement undoes its releases

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of the store.

**Symptom.** O12, S9. On 0.3.0, a receiver is backed up, releases three coflows, gets an empty disk, and receives more.
After the upgrade, that host alone is restored from the backup. All three released flows are read as complete, without a
quarantine or `--confirm-rollback`.

**Cause.** Since the fix of K301, `Migration::FindBackupLimit` takes a directory that reaches the converted log's oldest
sequence without its oldest coflow for one from after a rollback. A backup of any earlier directory looks the same, so
its coflows are doubtful too.

**Tests.** `store/upgrade_converts_backup_of_replaced_disk`.
