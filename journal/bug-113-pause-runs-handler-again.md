# K113: After a pause of a shard's daemon, repeated requests run the handler again on that host

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** G6: after a pause of a shard's daemon, repeated requests run the handler again on that host. The daemon is paused while calls run, and resumes after their deadline. It neither restarts nor evicts a call, and every setting is the default. The control does not pause the daemon.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/gather/pause_runs_handler_again.py`, `tests/reproductions/history/delayed_request_runs_handler_twice.py`, expected to fail.
