# K726: `doctor` exits with 0 while a host refuses every `Send` of its only user

Status: open
Severity: other

**Found by** the independent, model-run test of the store.

**Symptom.** O20, as in K311. At 75% of the quota of second copies every `Send` of the only user fails, but `doctor`
gives only the warning for a half-used quota. Its failure is never reached.

**Cause.** Since the fix of K18, a sender refuses at `user_quota_share`. The quota check of `doctor` compares
`held_copy_bytes` only with the whole and half of `storage_quota_bytes`, so with a share below 0.5 it would say `ok`.

**Tests.** `store/doctor_omits_share_of_copies`.
