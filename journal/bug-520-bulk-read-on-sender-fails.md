# K520: With no fault, a waiting `Read` on a host that only sends still reports `outcome_unknown` for a bulk or `finish_late` fan-in

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S8. It is the scenario of K486 with a timeout of 30 s, or with `finish_late`. The lead is the receiver, and the coflow completes
within 300 ms of the `Read`. 20 of 20 reads of each kind fail at once: "coflow 1 has succeeded, but neither host 1 nor its witnesses have a record
of flows that it received". A host that sends nothing gets `complete` with no flows.

**Cause.** For these coflows `ReceivedCoflow::CloseSlice` calls `RelayStatus`, whose Status has no `flow_count`. The receiver is also the lead's host, so
`Follower::HandleStatus` passes that frame to `HandleLeadStatus`, which sets `has_lead_outcome_`. `QueryFlowCount` then sends no query.

**Tests.** `history/bulk_read_on_sender_fails`.
