# K171: Python `close` failed no request during `find_coflows`

Status: fixed

**Found by** the independent, model-run test of the clients.

**Symptom**: Requests kept waiting after `close`.

**Cause**: `close` only dropped one reference to the client.

**Fix**: It closes the connection.

**Cost**: None.

**Tests**: `tests/python/test_client_faults.py`: `test_close_fails_requests_while_find_coflows_waits`.
