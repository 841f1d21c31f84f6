# K562: A sender's restart late in a large flow has the whole flow sent again, and the coflow misses

Status: fixed
Severity: other

**Found by** the independent, model-run test of operations.

**Symptom.** The sender's daemon restarts at 95% of a flow. The receiver then sends all of it to a third host, and the
coflow misses (S18). Release 0.5.0 completes the same run.

**Cause.** The restarted sender writes its second copy again, and meanwhile does not answer the receiver's CopyOffer.
The new timeout of copies took that for a stall after 7.5 s.

**Fix.** That timeout applies to a blob's sender only once it has granted bytes. The sender detects its own stalls: it
takes the receiver's bytes if its source stalls, and refuses the copy if its disk has failed.

**Cost.** A stalled disk of such a sender is replaced after 10 s instead of 7.5 s.

**Tests.** `SlowSenderCopyTest`. Script: `operations/sender_restart_resends_whole_flow`.
