# K486: With no fault, a waiting `Read` on a host that only sends reports `outcome_unknown` for a complete coflow

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S8. A job calls `Read` on every host before the coflow completes. On a host that sends a flow and receives none, it fails in 40 of 40 coflows:
"coflow 1 has succeeded, but neither host 1 nor its witnesses have a record of flows that it received". A later `Read` there, or one on a host that does not send,
returns `complete` with no flows. 0.5.0 does the same.

**Cause.** The sender's view takes the success from its Receipt, which has no `flow_count`, before the lead's Status with a count of 0 arrives.
`Readers::AdvanceRead` then treats the absent count like a lost record.

**Tests.** `history/read_on_sender_reports_unknown_outcome`.
