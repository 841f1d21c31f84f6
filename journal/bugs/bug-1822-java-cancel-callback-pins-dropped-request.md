# K1822: A dropped Java request with a cancel callback is not collected

Status: open
Severity: other

**Found by** the independent, model-run test of the clients.

**Symptom** Its caller gets no failover before the deadline.

**Cause** A static map holds the callback's wrapper, which refers to the request.

**What remains** Refer only to the handle. No fix has been tried.

**Tests** `tests/reproductions/clients/java_cancel_callback_pins_dropped_request.py`, which is expected to fail.
