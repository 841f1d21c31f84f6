# K1820: `stopServing` and `close` deadlock in a Java cancel callback

Status: fixed
Severity: hang

**Found by** the independent, model-run test of the clients.

**Symptom.** J6. A handler waited for its cancel callback, which called `stopServing` or `close`. Neither returned, and no later cancel callback of the process ran.
With the fix of K1819, every worker would have waited like that handler.

**Cause.** Cancel callbacks run on a thread of the Java library, which neither call took for a callback, so both waited for the handlers.

**Fix.** On that thread, neither waits for the handlers; see K1984.

**Tests.** `LifetimeTest.cancelCallbackStopsTheServiceAndClosesTheClient`. Script: `clients/java_stop_in_cancel_callback_deadlocks`.
