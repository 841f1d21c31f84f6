# K816: A second copy that replaces another may exceed `user_quota_share`

Status: open
Severity: other

**Found by** a comparison of the manual with the promises of 0.5.0.

**Symptom.** R2: after a drain, one user's copies take 81% of a host's quota, where the share is 75%.

**Cause.** The fix of K724, and the same rule for a repair that no other host can take and for a moved flow.

**Why it is not fixed.** Refusing that copy leaves a drain without an end, or a flow with one copy.

**Tests.** `store/handover_exceeds_user_share` is expected to fail.
