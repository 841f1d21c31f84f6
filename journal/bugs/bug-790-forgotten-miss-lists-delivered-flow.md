# K790: After `retry_period`, a `Read` of a missed coflow can list a delivered and released flow as missing

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run check of clients' histories.

**Symptom.** The receiver has erased the record of its release, and the lead still remembers the miss. A `Read` with `flow_ids` then succeeds,
instead of failing with `outcome_unknown` (S8, A2).

**Cause.** The receiver cannot tell a flow that never arrived from one that it has forgotten.

**Fix.** A flow is missing only if the receiver has a record of the coflow, if it is the lead and its `late_flows` names the flow, or if the lead has placed
the deadline less than half of `retry_period` ago, so that a release would still be recorded. Otherwise `Read` fails with `outcome_unknown`.
A holding that an old disk has brought back without facts is no record. A recomputable coflow has no facts, so the absence of its record counts only
if the receiver's daemon is older than the coflow. The first fix missed that case, which a review found.

**What failed.** An earlier attempt also compared the time with the deadline, and changed nothing. A new view estimates the deadline as a whole timeout from now,
which is the likely cause; the fix uses the lower bound that only the lead's response sets.

**Tests.** `MissingFlowTest`. Script: `history/forgotten_miss_reports_delivered_flow_as_missing`.
