# K316: a Dask shuffle stalled if one daemon restarted at the barrier while another was paused

Status: fixed
Severity: other

**Found by** the independent, model-run test of the connectors.

**Symptom**: A receiver waited for an hour for coflows that no sender knew.

**Cause**: The calls of `open_coflows` of several attempts waited for the paused daemon, and then ran in any order. An
earlier one replaced the coflows of the last.

**Fix**: The scheduler numbers the attempts, and a receiver refuses one that is older than the last it has served.

**Cost**: One more call to the scheduler for each attempt.

**Tests**: `test_late_open_of_an_earlier_attempt_keeps_the_coflows`. The script is
`tests/reproductions/connectors/dask_stale_open_replaces_coflows.py`.
