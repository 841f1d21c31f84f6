# K1817: Python's `stop_serving` does nothing while `serve` is still waiting

Status: open
Severity: other

**Found by** the independent, model-run test of the clients.

**Symptom** The service stays registered, and its handler keeps running.

**Cause** The client lists a service only once its registration has ended.

**What remains** List it before the wait. No fix has been tried.

**Tests** `tests/reproductions/clients/python_stop_during_serve_keeps_service.py`, which is expected to fail.
