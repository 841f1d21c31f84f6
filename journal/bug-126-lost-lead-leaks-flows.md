# K126: `retention` or `coflow prune` frees the flows of a crashed job

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom.** Promises A3, O19, O1 and O4: `retention` or `coflow prune` frees the flows of a crashed job. Host 2 has all of its flows of two coflows, one of which has a retention of 2 s, when their lead is lost for good with its job. The operator deletes the lead from the cluster file. More than retry_period after the deadline, the retention must have ended, and `coflow prune` must free the other coflow, so that `coflow drain` can finish. --control lets the lead run past the deadline.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/history/lost_lead_leaks_flows.py`, `tests/reproductions/history/old_disk_keeps_repair_gauge_nonzero.py`, `tests/reproductions/retention/lost_lead_disables_retention.py`, expected to fail.
