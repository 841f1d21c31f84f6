# K941: A `Release` that raced with another thread's `Read` could be sent twice

Status: fixed
Severity: other

**Found by** a model-run reading of the code. It was not shown on a real daemon.

**Symptom.** The daemon would close the connection for a request id that is in use, which ends the client's gathers.

**Cause.** A thread writes its `Release` itself if no `Read` is unfinished. A concurrent `Read` could reach the session first, which
then deferred that `Release` as for K840, and sent it again.

**Fix.** The session defers no request that is already written.

**Cost.** None.

**Tests.** `SessionTest.ReleaseThatTheDriverHasWrittenIsNotSentAgainAfterARead` fails without the fix.
