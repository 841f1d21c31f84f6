# K7: If the lead was lost before a receiver learned of the success, `Read` was `outcome_unknown`

Status: fixed

**Found by** the checks of release 0.5.0.

**Symptom**: A `Send` had succeeded, and one host was lost. The flows were intact, but readable only with
`allow_unknown_status`.

**Cause**: Only the lead announced a success, although its witnesses had the committed fact.

**Fix**: A receiver with a sealed manifest asks those witnesses, when the lead has been silent after the deadline and at
each `Read`. A fact on two replicas is no proof, because a deputy also spreads uncommitted ones, which the lead's next
incarnation could supersede. So a witness says whether it synced the fact in a session of the lead itself. That is kept
in memory, and is not needed once `removed_host_ids` lists the lead.

[K409](bug-409-witness-reveals-uncommitted-success.md) and [K411](bug-411-stale-witness-revives-success.md) were
errors in the first version of this rule.

**Cost**: Two new frames, which 0.5.0 ignores. A `Read` that ends as `outcome_unknown` can take `outcome_timeout`
longer, or `host_loss_timeout` while a deputy could copy the success.

**Tests**: `LostLeadTest`. Script: `tests/reproductions/history/lost_lead_hides_success.py`.
