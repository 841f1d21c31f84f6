# K549: A daemon restart of 20 s failed a worker's first Dask shuffle

Status: fixed

Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: The shuffle raised `UnavailableError` ("cannot connect to coflowd") after 12 s.

**Cause**: Only a connected client waited for its daemon.

**Fix**: A worker retries its first connection for 30 s.

**Cost**: A wrong socket path fails only after five such attempts.

**Tests**: `test_barrier_waits_for_a_daemon_that_restarts`. The script is
`tests/reproductions/connectors/dask_first_shuffle_fails_during_restart.py`.
