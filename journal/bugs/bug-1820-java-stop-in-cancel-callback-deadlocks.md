# K1820: `stopServing` and `close` deadlock in a Java cancel callback

Status: open
Severity: hang

**Found by** the independent, model-run test of the clients.

**Symptom** They wait for a handler that waits for the callback.

**Cause** The thread of cancel callbacks does not count as a callback's.

**What remains** Start the stop there without waiting. No fix has been tried.

**Tests** `tests/reproductions/clients/java_stop_in_cancel_callback_deadlocks.py`, which is expected to fail.
