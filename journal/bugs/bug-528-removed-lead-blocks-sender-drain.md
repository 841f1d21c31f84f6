# K528: A `finish_late` flow to a lead that is declared removed blocks its sender's drain

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** The lead and receiver of a `finish_late` coflow is declared removed. The `Send` has failed, but the drain
of its host stays at "sends 1" (O1).

**Cause.** That of K565: the sender kept the flow until `copy_retention` after the deadline.

**Fix.** That of K565.

**Cost.** None.

**Tests.** `RemovedLeadSendTest`. Script: `history/removed_lead_blocks_sender_drain`.
