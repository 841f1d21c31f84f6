# K727: A coflow that was open at the first upgrade and completed after the rollback is lost at the second

Status: open
Severity: lost data

**Found by** the independent, model-run test of the store.

**Symptom.** B4, O12. A bulk coflow is open at the upgrade from 0.3.0. All hosts but one, which is down, return to 0.3.0
and their backups, as in K301, and a `Send` succeeds there. After the deadline, all hosts are upgraded with
`--confirm-rollback`. `Read` fails with `outcome_unknown`, and with `allow_unknown_status` it returns no flow. The
manual advises against both a partial rollback and resuming coflows after a restore.

**Cause.** By reading: the first conversion records the key of the open coflow, although it writes no manifest.
`Migration::WriteFacts` then skips that key, without a quarantine. K721 has the same cause. The script exits with 2 if
0.3.0 resumes none of its coflows.

**Tests.** `store/upgrade_discards_coflow_completed_after_rollback`.
