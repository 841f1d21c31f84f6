# K84: `serve` failed every request if `SIGCHLD` was ignored

Status: fixed

**Found by** the independent, model-run test of the clients.

**Symptom**: Successful programs were reported as ended by "signal 0".

**Cause**: The disposition is inherited, and the kernel then discards exit statuses.

**Fix**: `serve` restores the default disposition.

**Cost**: None.

**Tests**: `tests/python/test_client_faults.py`: `test_serve_with_ignored_sigchld`.
