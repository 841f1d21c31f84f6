# K1824: Cancelled requests stop a Java service until a garbage collection

Status: open
Severity: hang

**Found by** the independent, model-run test of the clients.

**Symptom** After handlers have dropped as many cancelled requests as it has workers, the service answers nothing.

**Cause** Only the cleaner answers a dropped request, which keeps its worker until then.

**What remains** Fail an unanswered, cancelled request soon after its deadline. No fix has been tried.

**Tests** `tests/reproductions/clients/java_cancelled_requests_keep_workers.py`, which is expected to fail.
