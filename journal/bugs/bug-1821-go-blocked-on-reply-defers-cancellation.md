# K1821: A blocked Go `OnReply` defers the cancellation of its gather

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients.

**Symptom** The other shards' handlers run until `OnReply` returns.

**Cause** One goroutine runs the callbacks and watches the context.

**Fix** A gather that has a callback watches its context in a second goroutine.

**Cost** One goroutine for each such gather.

**Tests** `TestBlockedOnReplyDoesNotDeferTheCancellation`. Script: `clients/go_blocked_on_reply_defers_cancellation`.
