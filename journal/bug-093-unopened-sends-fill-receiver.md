# K93: One user takes at most user_quota_share (0.75) of a receiver's tables

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/wire`.

**Symptom.** R2: one user takes at most user_quota_share (0.75) of a receiver's tables. uid 1001 sends flows of coflows that it never opens, from hosts 1 and 2 to host 3. Neither sender nor the lead reaches a limit. uid 1002 then runs one coflow from host 4 to host 3. max_coflow_count is 1,000 to keep the run short. In the control, uid 1001 opens its coflows, each with a second flow that it never sends, so that they occupy the receiver for as long.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/wire/unopened_sends_fill_receiver.py`, expected to fail.
