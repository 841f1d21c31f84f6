# K858: Closing a client drops a lazy `Release` that waits for an abandoned `Read`

Status: open
Severity: other

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** After a Python `read` that timed out, `release_lazily` and `close`, 19 of 20 coflows stay unreleased
without an error. `coflow prune` frees them.

**Cause.** Since the fix of K840, the `Release` waits in the library, which cannot tell an abandoned `Read` from one
whose flows the job still needs. Sending it at `close` would lose those.

**Tests.** `clients/close_drops_deferred_release`.
