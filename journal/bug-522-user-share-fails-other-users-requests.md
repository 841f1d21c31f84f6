# K522: One user's refused `Open` makes another user's early `Send`, `Read` and `Watch` fail with `outcome_unknown`

Status: open
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** R2, S8. There is no fault. One uid has reached its `user_quota_share` of a lead's table, of which a quarter is free. Another uid's
`finish_late` coflow is created but not yet open. Its `Send`, `Read` and `Watch` fail at once: "lead 0 or a receiver restarted, is unreachable,
or no longer has a record of it". Its `Open` then succeeds, and the coflow completes if the job repeats the `Send`.

**Cause.** Since 17bb62d, a refusal for one uid's share also raises `Lead::refusal_watermark_`, which all uids share. `Lead::HandleReport` answers
`is_unknown` for every unopened `finish_late` spec that was created before it.

**Tests.** `history/user_share_fails_other_users_requests`.
