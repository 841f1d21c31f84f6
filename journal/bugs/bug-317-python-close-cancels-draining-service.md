# K317: Python's `close` cancelled the requests of a service that was already stopping

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients.

**Symptom**: After a handler or another thread had called `stop_serving`, `close` returned at once and the gather
failed.

**Cause**: The client forgot a service when its drain started.

**Fix**: It keeps the service until the drain has ended.

**Cost**: None.

**Tests**: `test_close_waits_for_a_service_that_is_already_draining`. The script is
`tests/reproductions/clients/python_close_cancels_draining_service.py`.
