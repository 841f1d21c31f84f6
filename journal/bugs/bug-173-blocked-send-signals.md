# K173: a blocked Python `send` ignored Ctrl-C

Status: fixed

**Found by** the independent, model-run test of the clients.

**Symptom**: The job ran for up to `reconnect_timeout` after `SIGINT`.

**Cause**: The wait for `max_queued_bytes` ran no signal handler.

**Fix**: The main thread runs them during that wait.

**Cost**: None.

**Tests**: `tests/python/test_client_faults.py`: `test_blocked_send_runs_signal_handlers`.
