# K528: A `finish_late` flow to a lead that is declared removed blocks its sender's drain

Status: open
Severity: other

**Found by** the independent, model-run test of stored coflows, in a load with lost hosts.

**Symptom.** O1, O4. The lead and receiver of a `finish_late` coflow is lost, and listed in `removed_host_ids`. The `Send` has failed, and `Cancel` fails too.
The sender's drain stays at "sends 1" and exits with 11 after 60 s. Without `finish_late` it ends. It is K126 on the sender's side.

**Cause.** `SentCoflow::CheckFlow` keeps the flow, and its memory, until `copy_retention` (1 h) after the deadline, because "the receiver may return".
It does not check `Membership::IsRemoved`, and `SentCoflow::MergeOutcome` discards the view's `is_unknown`.

**Tests.** `history/removed_lead_blocks_sender_drain`.
