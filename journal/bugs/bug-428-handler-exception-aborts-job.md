# K428: a C++ handler that threw a `coflow::Error` aborted the job on every replica

Status: fixed

Severity: crash

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: The process ended with `SIGABRT`, and the failover then ended the other replica.

**Cause**: Only `std::exception` was caught.

**Fix**: Any exception fails the request.

**Cost**: None.

**Tests**: `ClientTest.AnyExceptionOfAHandlerFailsItsRequest`. The script is
`tests/reproductions/clients/handler_exception_aborts_job.py`.
