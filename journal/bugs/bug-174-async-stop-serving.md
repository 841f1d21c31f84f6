# K174: the asynchronous `stop_serving` cancelled a handler early

Status: fixed

**Found by** the independent, model-run test of the clients.

**Symptom**: A task that had replied and still worked was cancelled at once.

**Cause**: The end of the drain cancelled every task.

**Fix**: Remaining tasks are cancelled at the timeout of the drain.

**Cost**: None.

**Tests**: `tests/python/test_client_faults.py`: `test_async_handler_may_work_after_its_reply_until_the_timeout`.
