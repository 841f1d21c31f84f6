# K522: One user's refused `Open` made another user's early `Send`, `Read` and `Watch` fail with `outcome_unknown`

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** R2 and S8, with no fault. One uid had reached its `user_quota_share` of a lead's table. The requests for
another uid's `finish_late` coflow, which was created but not yet open, failed at once.

**Cause.** The lead remembers the creation time of the latest spec whose `Open` it has refused, so that requests do
not wait an hour for it. All uids shared that time, and the fix of K18 refuses one uid while the table has room.

**Fix.** The lead keeps that time for each uid.

**Cost.** 16 bytes for each uid that has been refused.

**Tests.** `UserShareTest.RefusalOfOneUserFailsNoEarlySendOfAnother`. Script:
`history/user_share_fails_other_users_requests`.
