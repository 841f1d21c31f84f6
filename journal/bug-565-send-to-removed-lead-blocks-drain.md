# K565: A `Send` to a lead that is declared removed runs until its deadline, and blocks its host's drain

Status: open

Severity: other

**Found by** the independent, model-run test of operations.

**Symptom**: The lead of a coflow with a timeout of 1 h is also its receiver. It is lost, and every host lists it in `removed_host_ids`.
70 s later the `Send` has neither resumed nor failed (B9). `coflow cancel` fails with `outcome_unknown`, and `coflow drain` on the sender
exits with 11 and "sends 1". With `finish_late`, the flow blocks the drain even after its `Send` has failed.

**Cause**: `StoredCoflows::HandleMembership` does not tell the sender, and `SentCoflow::MergeOutcome` discards `is_unknown`. So the flow
lasts until `SentCoflow::GetExpiry`: the deadline, plus `copy_retention` with `finish_late`.

**Tests**: `operations/send_to_removed_lead_blocks_drain`.
