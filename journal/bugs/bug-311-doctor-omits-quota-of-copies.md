# K311: `doctor` said that a quota was ok while it refused every `Send`

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of operations.

**Symptom**: A sender whose second copies filled `storage_quota_bytes` reported 0 GB used.

**Cause**: No gauge had the bytes of the second copies.

**Fix**: The new gauge `held_copy_bytes` has them. `doctor` warns at half of the quota, and fails at all of it.

**Cost**: None.

**Tests**: `DoctorTest.ReportsAQuotaThatSecondCopiesFill` and `test_daemon_reports_the_bytes_of_its_second_copies`. The
script is `tests/reproductions/operations/doctor_omits_quota_of_copies.py`.
