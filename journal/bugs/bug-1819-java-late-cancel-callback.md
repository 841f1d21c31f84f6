# K1819: A Java cancel callback runs after the answer, and fails the next request

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the clients.

**Symptom.** J5 and Q9. A handler called `addCancelCallback(Thread.currentThread()::interrupt)`. If the cancellation nearly coincided with its reply,
4% to 8% of the following gathers, which nobody had cancelled, failed with `InterruptedException`.

**Cause.** The callback was queued to an executor. The answer did not withdraw it, and the worker cleared its interrupt without waiting for it.

**Fix.** An answer withdraws a callback that has not started, as in C. After its handler, the worker waits for a running one, and then clears the
interrupt. The answer itself still does not wait, because its caller may hold a lock that the callback needs.

**Cost.** A callback that blocks, against the documentation, can hold its request's worker.

**Tests.** `LifetimeTest.answerWithdrawsACancelCallbackThatHasNotStarted` and `workerWaitsForARunningCancelCallback`.
Script: `clients/java_late_cancel_callback_fails_next_request`.
