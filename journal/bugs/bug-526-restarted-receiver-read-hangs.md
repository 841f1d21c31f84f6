# K526: On a restarted lead without a quorum, `Read` and `Release` of a complete coflow waited for its whole timeout

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S7: host 0 of three led and received a complete coflow with a timeout of 1 h, and restarted while host 2
was down. Neither call had a result after 45 s.

**Cause.** A request waited for the outcome, at most until the assumed deadline, before its limit for the catch-up
started. But this host's own catch-up was the only source of that outcome.

**Fix.** On a restarted lead, the limit starts at once.

**Cost.** A `Read` of a coflow that still runs also fails with `unavailable` after 10 s without a quorum, and the job
repeats it.

**Tests.** `RecoveringReceiverTest.LeadWithoutAQuorumFailsReadsLongBeforeTheirTimeout`. Script:
`history/restarted_receiver_read_hangs`.
