# K1817: Python's `stop_serving` does nothing while `serve` is still waiting

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients.

**Symptom** The service stays registered, and its handler keeps running.

**Cause** The client lists a service only once its registration has ended.

**Fix** The client lists the service before its handler can start, so `stop_serving` and `close` find it. The interrupted `serve` raises `UnavailableError`.

**Tests** `test_stop_ends_a_service_whose_serve_is_still_waiting`. Script: `clients/python_stop_during_serve_keeps_service`.
