# K80: Read of a missed coflow fails at a receiver that has the flow list and every flow

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/retention`.

**Symptom.** S19: Read of a missed coflow fails at a receiver that has the flow list and every flow. Five hosts with default settings and no fault. Host 0 leads coflows with a timeout of 18 ms and two flows to host 1. The second flow is sent shortly before the deadline, so it can arrive in time while its second copy does not. docs/api.md lets a Read of all flows fail with `missed` only at a receiver that was down or never got its list. With --control, the second flow is never sent.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/retention/missed_read_fails_with_all_flows.py`, expected to fail.
