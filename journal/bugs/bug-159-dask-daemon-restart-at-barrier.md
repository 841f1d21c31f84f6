# K159: A daemon restart at the barrier fails the shuffle

Status: fixed

**Found by** the independent, model-run test of the connectors.

**Symptom.** A daemon restart at the barrier fails the shuffle, in `tests/reproductions/connectors/dask_daemon_restart_at_barrier.py`.

**Cause.** `list_hosts` does not wait for a restarting daemon.

**Fix.** The worker uses a request that does.

**Cost.** A dead daemon is reported after five times `reconnect_timeout`.

**Tests.** `test_barrier_waits_for_a_daemon_that_restarts`, which fails without the fix.
