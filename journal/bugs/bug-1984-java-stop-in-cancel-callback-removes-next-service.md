# K1984: Java's `stopServing` in a cancel callback stops a later registration

Status: fixed
Severity: failed queries

**Found by** the independent, model-run test of the fixes for the connectors.

**Symptom.** J6, S1 and A17. A cancel callback called `stopServing` and then opened a latch, after which the main thread served the same service again. 18 of 40 new registrations
did not answer; `serve` can throw "the service was stopped before its registration". All answer with 0.7.0, and if the handler calls `stopServing`.

**Cause.** Since the fix of K1820, `Client.stopRegistrations` only starts a thread when it runs in a cancel callback. That thread's native call can come after the application's
later calls, and stops whatever has the service's name then.

**Fix.** The callback's own thread retires the registrations with `coflow_retire_service`, a new C function that never waits.

**Tests.** `LifetimeTest.stopInACancelCallbackDoesNotAffectTheNextRegistration`. Script: `clients/java_stop_in_cancel_callback_removes_next_service`.
