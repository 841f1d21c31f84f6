# K760: A coflow without flows at the first upgrade that completes after the rollback is still lost at the second

Status: open
Severity: lost data

**Found by** the independent, model-run test of the latest fixes.

**Symptom.** B4, O12; the fix of K727 is incomplete. A bulk coflow is open at the upgrade from 0.3.0, before its first flow. It completes
on 0.3.0 after a rollback of all hosts but one of the lead's witnesses. After the next upgrade, with `--confirm-rollback`, the lead reports
`outcome_unknown`. A `Read` of the lead's own flows fails likewise, and returns no flow with `allow_unknown_status`. Other receivers deliver theirs.
It failed in 2 of 2 runs, and so does the script of K727. With all hosts rolled back it holds.

**Cause.** From reading the code. At the first upgrade the lead's log has a `LeadRecord` and no `InboundRecord`. So `!coflow.inbound` in
`Migration::WriteFacts` records the key, and the second conversion skips it at `record.Contains(key)`.

**Tests.** `store/upgrade_misses_coflow_completed_after_rollback` and `store/upgrade_discards_coflow_completed_after_rollback`,
which need `--old-build-directory` with a build of 0.3.0.
