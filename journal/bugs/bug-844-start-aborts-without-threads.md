# K844: At a limit on threads, a starting daemon or embedded node aborted its process

Status: fixed
Severity: crash

**Found by** a lead of the independent, model-run tests.

**Symptom.** `terminate called without an active exception`.

**Cause.** If the store's executor could start only some of its threads, its constructor destroyed joinable ones.

**Fix.** It joins them first, so the daemon logs the error and exits with 1. `StartEmbedded`, and the Python calls that
start a thread, fail with `kResourceExhausted`.

**Cost.** None.

**Tests.** `test_daemon_that_cannot_start_its_threads_exits_with_an_error` and
`test_embedded_node_that_cannot_start_its_threads_raises`, which fail without the fix. They limit the threads through
the address space.
