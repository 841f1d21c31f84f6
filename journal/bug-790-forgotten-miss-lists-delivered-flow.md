# K790: After `retry_period`, a `Read` of a missed coflow can list a delivered and released flow as missing

Status: open
Severity: wrong answer

**Found by** the independent, model-run check of clients' histories.

**Symptom.** The receiver has erased the record of its release, and the lead still remembers the miss. A `Read` with `flow_ids` then succeeds,
instead of failing with `outcome_unknown` (S8, A2).

**Cause.** The receiver cannot tell a flow that never arrived from one that it has forgotten.

**What failed.** Failing a `Read` that finds no holding near or after `retry_period` past the deadline changed neither the script nor a simulator test of it.
Why that check did not apply is undiagnosed; the `Read`'s own query of the lead may create a new holding.

**Tests.** `history/forgotten_miss_reports_delivered_flow_as_missing`, expected to fail.
