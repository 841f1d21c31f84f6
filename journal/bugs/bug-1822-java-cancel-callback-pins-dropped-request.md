# K1822: A dropped Java request with a cancel callback is not collected

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients.

**Symptom** Its caller gets no failover before the deadline.

**Cause** A static map holds the callback's wrapper, which refers to the request.

**Fix** The request's handle runs the callbacks and reports their exceptions, so no wrapper refers to the request.

**Tests** `ServiceTest.cancelCallbackDoesNotRetainADroppedRequest`. Script: `clients/java_cancel_callback_pins_dropped_request`.
