# K1953: A flow that was read without a status is named as missing after a disk loss

Status: fixed
Severity: wrong answer

**Found by** the review of the fix of [K1705](bug-1705-delivered-flow-missing-after-crash.md).

**Symptom.** Promise S8. While the lead of a `finish_late` coflow is silent, `Read` with `allow_unknown_status` returns a flow. The receiver loses its disk and gets its list
again, and the coflow is cancelled before the flow is sent again. `Read` then names that flow as missing.

**Cause.** An open manifest has no fact, so nothing records that delivery.

**Fix.** Before such a `Read` returns a flow, it commits `early_delivery` in the `ReceiverFact`. So does a `Read` while the lead is removed. Once the manifest may
have lost an entry, by a restart while it is open or by the removal of an absent flow, `Read` gives `outcome_unknown` instead of naming any flow as missing.
Recording each delivered id would be more exact, but costs a commit for each `Read`, and a new list rewrites the manifest's parts.

**Cost.** The first such `Read` waits for one commit. After a later restart of the receiver and a miss, the job must pass the ids of the flows that it has. The fact
has one more trailing field, which needs no conversion, and which earlier releases ignore.

**Tests.** `EarlyDeliveryTest`, `history/late_read_without_status_reports_flow_as_missing`.
