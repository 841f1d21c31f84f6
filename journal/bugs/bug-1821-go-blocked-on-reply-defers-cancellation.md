# K1821: A blocked Go `OnReply` defers the cancellation of its gather

Status: open
Severity: other

**Found by** the independent, model-run test of the clients.

**Symptom** The other shards' handlers run until `OnReply` returns.

**Cause** One goroutine runs the callbacks and watches the context.

**What remains** Watch the context in another. No fix has been tried.

**Tests** `tests/reproductions/clients/go_blocked_on_reply_defers_cancellation.py`, which is expected to fail.
