# K178: Coflows that miss because a job never sends get healthy ones shed, on an idle cluster

Status: fixed

**Found by** the independent, model-run test of the status layer.

**Symptom**: With 25 coflows of 2 KB a second, of which 80% lacked a flow, the healthy ones were shed.

**Cause**: The lead took each miss for an expiry in a queue, also if no job had sent the absent flow. It also took coflows
that were waiting for their jobs for a stalled disk.

**Fix**: The lead counts a miss once a receiver shows that a flow was sent and delayed: by `late_stage`, or by the new
`has_late_offer` of a Report. An overloaded thread of a job sends late, so it is still shed. Only coflows on which a plan has
decided can show a stall.

**Cost**: One byte in each Report, and a Report for each late Offer if the receiver is not the lead. The sample of such a
miss comes when the flow does, and not at the deadline. A receiver of 0.5.0 reports no late Offer, and a job that discards
expired work without a `Send` gives samples only through the coflows that it serves.

**Tests**: `UnsentFlowTest.ShedsNothing`, `UnsentFlowTest.OverloadedThreadOfAJobIsShed`,
`tests/reproductions/status/absent_sender_sheds_other_coflows.py`.
