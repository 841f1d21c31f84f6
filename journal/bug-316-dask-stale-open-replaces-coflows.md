# K316: A shuffle stalls for an hour if a daemon restarts at the barrier while another is paused

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/connectors`.

**Symptom.** D5: a shuffle stalls for an hour if a daemon restarts at the barrier while another is paused. Daemon 0 is down for 1.5 s, so the barrier repeats `start_transfers`. Daemon 1 is paused for 4 s, so the calls of `open_coflows` of every attempt wait on its worker, and then run in any order. An earlier attempt that runs last cancels the coflows that the senders use, and opens others that no sender knows. The receiver waits for those until `timeout` plus `copy_retention`. The order is a race, so the script runs up to ROUND_COUNT shuffles. The control restarts daemon 0 without the pause.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/connectors/dask_stale_open_replaces_coflows.py`, expected to fail.
