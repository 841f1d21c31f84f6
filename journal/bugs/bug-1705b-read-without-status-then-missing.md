# K1705b: A flow that was read without a status is named as missing after a disk loss

Status: open
Severity: wrong answer

**Found by** the review of the fix of [K1705](bug-1705-delivered-flow-missing-after-crash.md).

**Symptom.** Promise S8. While the lead of a `finish_late` coflow is silent, `Read` with `allow_unknown_status` returns a flow. The receiver loses its disk and gets its list
again, and the coflow is cancelled before the flow is sent again. `Read` then names that flow as missing.

**Cause.** An open manifest has no fact, so nothing records that delivery.

**Fix**, not tried. Commit a mark in the `ReceiverFact` before such a `Read`, and name no flow as missing that an earlier incarnation may have delivered.

**Tests.** `history/late_read_without_status_reports_flow_as_missing` is expected to fail.
