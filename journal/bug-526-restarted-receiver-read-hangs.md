# K526: On a restarted lead without a quorum, `Read` and `Release` of a complete coflow wait for its whole timeout

Status: open
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S7: such a host's "requests fail with `unavailable`". Host 0 of three leads and receives a complete coflow with a timeout of 1 h, and
restarts while host 2 is down. Neither call has a result after 45 s, so the job never gets the error that names the silent witness.
With a timeout of 2 s both fail with that error. 0.5.0 does the same.

**Cause.** A new `CoflowView` assumes the deadline `now + spec.timeout`, and reaches `kLeadSilent` only after it. `Readers::AdvanceOperation` waits
for that state before it starts its limit for a holding that is not yet known.

**Tests.** `history/restarted_receiver_read_hangs`.
