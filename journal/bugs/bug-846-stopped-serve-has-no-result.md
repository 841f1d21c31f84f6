# K846: A `Serve` that was stopped before its registration never got a result

Status: fixed
Severity: crash

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** A C++ job aborted with `Broken promise`, and Python's `serve` waited for good after `close` (A17, A19, Y4).

**Cause.** The session ended the request with a cancellation of its calls, which is no result of the registration.

**Fix.** It fails with `kUnavailable`.

**Cost.** None.

**Tests.** `test_close_fails_a_serve_that_waits_for_its_daemon`. Scripts: `clients/stop_during_serve_aborts_job`,
`clients/python_close_leaves_serve_waiting`.
