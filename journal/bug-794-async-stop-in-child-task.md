# K794: An asynchronous handler that calls `stop_serving` from a child task waits for its own request

Status: open
Severity: other

**Found by** the independent, model-run test of the clients.

**Symptom.** Through `asyncio.gather` or `asyncio.wait_for`, the stop waits until the request's deadline or the drain's timeout, and the gather misses (Q13, Y6).

**Cause.** `LoopService.is_in_handler` recognizes only the handler's own task.

**Why it is not fixed.** No fix has been tried.

**Tests.** `clients/async_stop_in_child_task_cancels_request`, expected to fail.
