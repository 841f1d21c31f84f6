# K428: A C++ handler that throws a `coflow::Error` aborts the job on every replica

Status: open
Severity: crash

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** `include/coflow/client.h` says that an exception from the handler fails the request. One that is no
`std::exception` ends the process with `SIGABRT`, and the failover then ends the other replica. `docs/gather.md`
promises less; the header is the stronger statement.

**Cause.** `ServiceRunner::RunHandler` catches only `std::exception`.

**Tests.** `clients/handler_exception_aborts_job`, expected to fail.
