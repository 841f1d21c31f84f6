# K965: A `user_quota_share` below 0.75 does not limit the memory of a user's calls

Status: fixed
Severity: other

**Found by** reading the code for K864, and by the independent, model-run test of the core.

**Symptom.** R2: with a share of 0.25, one user's queued calls took three quarters of a shard's `memory_quota_bytes`.

**Cause.** The share was checked only when evictions failed, and those start at three quarters of the quota.

**Fix.** Each new call is checked against the memory of its user's unanswered calls and arriving requests.

**Cost.** None.

**Tests.** `CallShareTest.SmallShare` fails without the fix. Script: `gather/small_user_share_is_ignored`.
