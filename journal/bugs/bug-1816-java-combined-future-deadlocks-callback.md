# K1816: `allOf(...).join()` in a Java callback deadlocks the client

Status: open
Severity: hang

**Found by** the independent, model-run test of the clients.

**Symptom** No gather of that client ends, and no exception is thrown.

**Cause** Stages run on the I/O thread, and only the gather's own future detects a wait there.

**What remains** Complete futures where the loop can pass to another thread. No fix has been tried.

**Tests** `tests/reproductions/clients/java_combined_future_deadlocks_callback.py`, which is expected to fail.
