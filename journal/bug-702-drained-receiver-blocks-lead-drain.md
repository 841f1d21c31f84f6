# K702: If a lead crashes just after a receiver was drained and removed, its own drain never ends

Status: open
Severity: other

**Found by** the independent, model-run test of the fixes of facts and witnesses, in a random sequence of membership changes.

**Symptom.** O1. A receiver releases a complete coflow, its drain exits with 0, and it is removed without a declaration, as `docs/operations.md` allows.
The lead is reloaded, and then killed and restarted, all within about 3 s of the success. Its drain stays at "announces 1 outcome" and exits with 11.
The error names the remedy, which is `removed_host_ids`.

**Cause.** From reading the code. The lead writes `is_acknowledged` only `kSuccessAckDelay` after the success, and the receiver's drain does not wait for that.
The next incarnation announces the success again, without a time limit, to a host that has left.

**Tests.** `history/drained_receiver_blocks_lead_drain`.
