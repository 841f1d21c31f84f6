# K411: After a lead's removal, a stale witness turns a missed coflow into a complete one

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of the core.

**Symptom.** Promise S11; new with the fix of [K7](bug-007-lead-lost-before-receiver.md). A lead's success reaches only one witness, the receiver, which then stops.
The lead returns with an empty disk, and the watch and the `Send` report `missed`. After `retry_period` the lead is declared removed,
and the receiver returns. Its `Read` reports `complete`.

**Cause.** For a removed lead, `OutcomeSearch::FindFinalSuccess` takes the newest version in any response. The current witnesses have
erased the committed miss and answer with version 0, and a LeadFact frame has no watermark, so the superseded success wins.

**Tests.** `history/stale_witness_revives_success`, expected to fail.
