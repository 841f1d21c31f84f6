# K789: A timeout of the asynchronous `stop_serving` cancelled a handler twice

Status: fixed
Severity: other

**Found by** the independent, model-run tests, as a lead.

**Symptom.** A handler that awaited in its `finally` block got a second `CancelledError` there, and so skipped the rest of its cleanup (Y6).

**Cause.** The cancellation of the request and the timer of the drain each cancelled the task.

**Fix.** The service cancels each task at most once.

**Cost.** `stop_serving` waits for a task that suppresses its cancellation, as it does for a handler's thread.

**Tests.** `test_timeout_of_stop_does_not_cancel_a_task_twice` fails without the fix.
