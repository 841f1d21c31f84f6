# K858: Closing a client dropped a lazy `Release` that waited for an abandoned `Read`

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** After a Python `read` that timed out, `release_lazily` and `close`, 19 of 20 coflows stayed unreleased
without an error.

**Cause.** Since the fix of K840, the `Release` waits in the library, which could not tell an abandoned `Read` from one
whose flows the job still needs. Sending it at `close` would lose those.

**Fix.** The Python package tells the library when the wait for a `read` is cancelled or interrupted, or when a Dask worker gives it up
(`test_release_after_a_failed_wait_for_a_read_survives_close`). A `ReadAsync` with a null
callback is abandoned from the start. A later `Release` goes to the daemon at once. One that was issued before the cancellation still
depends on the `Read`; otherwise Ctrl-C would bring K840 back.

**Cost.** None.

**Tests.** `test_release_after_a_cancelled_read_survives_close` and `test_release_after_an_interrupted_read_survives_close` fail without
the fix. `test_release_before_the_cancellation_of_a_read_frees_nothing` guards the reverse. `SessionTest.ReleaseDoesNotDependOnAnAbandonedRead`
and `.ReleaseDependsOnAReadThatIsAbandonedLater`. Script: `clients/close_drops_deferred_release`.
