# K520: With no fault, a waiting `Read` on a host that only sends still reports `outcome_unknown` for a bulk or `finish_late` fan-in

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** The scenario of K486 with a timeout of 30 s, or with `finish_late`: 20 of 20 reads failed (S8).

**Cause.** The receiver of such a coflow relays the success to its senders, without a flow count. If it ran on the
lead's host, the sender took that frame for the lead's own, and sent no query.

**Fix.** Only a final status with a flow count, or a response to a query, ends the query.

**Cost.** One more round trip for such a `Read`.

**Tests.** `ReadOnSenderTest.StatusThatTheLeadsReceiverRelaysDoesNotEndTheQuery`. Script:
`history/bulk_read_on_sender_fails`.
