# K94: One user takes at most user_quota_share (0.75) of a receiver's tables

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/wire`.

**Symptom.** R2: one user takes at most user_quota_share (0.75) of a receiver's tables. uid 1001 runs small coflows from hosts 0 and 1 to host 2, one after another, and releases each at the receiver whatever its outcome. Its coflows are refused from its share on. uid 1002 then runs one coflow from host 3 to host 2. max_coflow_count is 100 to keep the run short. In the control, uid 1001 releases only the coflows that completed.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/wire/releases_exceed_user_share.py`, expected to fail.
