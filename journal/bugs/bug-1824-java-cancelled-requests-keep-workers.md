# K1824: Cancelled requests stop a Java service until a garbage collection

Status: fixed
Severity: hang

**Found by** the independent, model-run test of the clients.

**Symptom** After handlers have dropped as many cancelled requests as it has workers, the service answers nothing.

**Cause** Only the cleaner answers a dropped request, which keeps its worker until then.

**Fix** A cancelled request frees its worker as soon as its handler knows: when `isCancelled` returns true, or after its cancel callbacks. Otherwise it does so 1 s after its deadline.
The new `coflow_free_worker_if_cancelled` sends the failure, and keeps the request's cancel callbacks, so a gather that is nested in it later is still cancelled.

The deadline alone would let each lost hedge hold a worker for the whole timeout. Requesting a collection would pause a large heap whenever the service is overloaded.

**Cost** A handler that goes on working after any of those three events no longer counts against `concurrency`.

**Tests** `ServiceTest.cancelledRequestFreesItsWorkerWithoutAnAnswer`. Script: `clients/java_cancelled_requests_keep_workers`.
