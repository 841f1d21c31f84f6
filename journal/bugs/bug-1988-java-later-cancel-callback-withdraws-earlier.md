# K1988: A Java cancel callback that answers withdraws the callbacks added before it

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes for the connectors.

**Symptom.** Q8 and J5. A handler added a cancel callback that stops its work, and then one that fails the request. For 5 of 10 expired requests the first never ran. All run
with 0.7.0, and if the callbacks are added in the opposite order. The Javadoc says that an answer withdraws a callback, but not that a later callback can run first.

**Cause.** Since the fix of K1819, each callback is skipped once the request has its answer. They are dependents of one `CompletableFuture`, which starts the last one first.
`ServiceRunner::CancelCalls` of C++ runs all of a request's callbacks, in their order.

**Fix.** One task runs all the callbacks that a request has, in their order, and checks for the answer only before the first.

**Tests.** `LifetimeTest.cancelCallbacksRunInOrderEvenIfOneAnswers`. Script: `clients/java_later_cancel_callback_withdraws_earlier`.
