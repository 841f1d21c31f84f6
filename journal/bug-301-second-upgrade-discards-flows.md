# K301: After a rolled-back upgrade, the next upgrade discards other hosts' flows of 0.3.0

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O12, B4: after a rolled-back upgrade, the next upgrade discards other hosts' flows of 0.3.0. Five hosts run 0.3.0 (--old-build-directory). They are stopped, backed up and upgraded, and one coflow tests the new release. The upgrade is rolled back from the backups, except on host 1, which is down at that time. Host 0 then receives flows on 0.3.0, and all hosts are upgraded again. No disk fails, and host 1 has no role in those coflows. With --control, host 1's directory is rolled back too.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/second_upgrade_discards_flows.py`, expected to fail.
