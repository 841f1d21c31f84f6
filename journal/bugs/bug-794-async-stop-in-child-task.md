# K794: An asynchronous handler that calls `stop_serving` from a child task waits for its own request

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients.

**Symptom.** Through `asyncio.gather` or `asyncio.wait_for`, the stop waits until the request's deadline or the drain's timeout, and the gather misses (Q13, Y6).

**Cause.** `LoopService.is_in_handler` recognized only the handler's own task.

**Fix.** The handler marks its context, which every task that it creates inherits. The mark counts only until the handler returns, so a task that outlives it waits like any other.

**Cost.** One context variable is set for each request.

**Tests.** `test_stop_in_a_child_task_does_not_wait_for_its_handler` fails without the fix. Script: `clients/async_stop_in_child_task_cancels_request`.
