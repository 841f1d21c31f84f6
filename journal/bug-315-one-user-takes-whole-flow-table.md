# K315: One user takes at most user_quota_share (0.75) of a receiver's tables

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom.** Promise R2: one user takes at most user_quota_share (0.75) of a receiver's tables. All settings are the defaults, and there is no fault. Uid 1001 opens four coflows of 999,999 flows to host 1, and sends nothing. Uid 1002 then runs a coflow of five flows to that host. --control opens three.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/history/one_user_takes_whole_flow_table.py`, expected to fail.
