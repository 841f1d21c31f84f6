# K98: After a hedge, a crash of one replica fails the shard although the other is healthy

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** G9, G10: after a hedge, a crash of one replica fails the shard although the other is healthy. The handler takes 200 ms, so the lead hedges and both replicas announce a reply of 8 MiB. The lead cancels the second replica before any reply is verified. The first replica is killed while it sends. The control's handler answers at once, so there is no hedge, and the same kill fails over. link_mbps = 100 only makes the transfer long enough to time the kill.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/gather/no_failover_after_hedge.py`, `tests/reproductions/gather/lead_cancels_both_replicas.py`, expected to fail.
