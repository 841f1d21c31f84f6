# K175: a relative socket path never reconnected

Status: fixed

**Found by** the independent, model-run test of the clients.

**Symptom**: After `chdir` and a restart of the daemon, every request failed.

**Cause**: Each reconnection resolved the path again.

**Fix**: The client keeps the absolute path, and connects through `/proc/self/fd` if that exceeds `sun_path`.

**Cost**: None.

**Tests**: `tests/python/test_client_faults.py`: `test_relative_socket_path_reconnects_after_chdir`.
