# K311: `doctor` says that the quota is ok, with 0 GB used, on a host whose quota refuses every Send

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O20: `doctor` says that the quota is ok, with 0 GB used, on a host whose quota refuses every Send. Host 0 sends flows that nobody releases to four receivers, until its second copies fill storage_quota_bytes. Each receiver uses under a third of its own quota. With --control, host 0 sends to two receivers, whose `doctor` warns.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/doctor_omits_quota_of_copies.py`, expected to fail.
