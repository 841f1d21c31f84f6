# K486: With no fault, a waiting `Read` on a host that only sends reports `outcome_unknown` for a complete coflow

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S8. A job calls `Read` on every host before the coflow completes. On a host that sends a flow and receives none, it fails in 40 of 40 coflows:
"coflow 1 has succeeded, but neither host 1 nor its witnesses have a record of flows that it received". A later `Read` there, or one on a host that does not send,
returns `complete` with no flows. 0.5.0 does the same.

**Cause.** The sender's view takes the success from its Receipt, which has no `flow_count`, before the lead's Status with a count of 0 arrives.
`Readers::AdvanceRead` then treats the absent count like a lost record.

**Fix.** A `Read` of all flows on a host without a holding, whose view has only a relayed success, queries the lead (`CoflowView::QueryFlowCount`)
and waits for its outcome, which has the count. The query is repeated until the lead responds. No frame has changed.

**Cost.** Such a `Read` takes one more round trip. If the lead does not respond, it fails as before, but after twice `outcome_timeout` instead of at once.

**Tests.** `ReadOnSenderTest` in `tests/core/read_on_sender_test.cc`, of which `ReturnsNoFlows` and `RepeatsQueryAfterLostResponses` fail without the fix.
`history/read_on_sender_reports_unknown_outcome` held in three runs, as did its control. 1,000 simulator seeds had no violation.
