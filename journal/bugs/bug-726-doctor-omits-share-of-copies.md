# K726: `doctor` exits with 0 while a host refuses every `Send` of its only user

Status: fixed
Severity: other

**Found by** the independent, model-run test of the store.

**Symptom.** At 75% of the quota of second copies every `Send` of the only user fails, but `doctor` only warns (O20).

**Cause.** Its check did not know the share of K18.

**Fix.** It fails once another copy of the mean size would exceed `user_quota_share` of the quota.

**Cost.** It also fails then if several users own the copies.

**Tests.** `DoctorTest.ReportsAUserShareThatHasNoRoomForAnotherCopy` fails without the fix. Script: `store/doctor_omits_share_of_copies`.
