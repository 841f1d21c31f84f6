# K99: Pauses of a lead raise its round-trip estimate, which gathers of small replies never lower

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/stress`.

**Symptom.** Pauses of a lead raise its round-trip estimate, which gathers of small replies never lower. The lead's daemon is paused for 0.3 s during gathers of 12 KB replies, until a pause falls between grants and their bytes. After 1,000 healthy gathers of 200-byte replies, one of each shard's two replicas may die, and the lead no longer retries, hedges or fails over within a 50 ms timeout. The control has the same gathers and the same dead host, without the pauses.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/stress/paused_lead_keeps_large_rtt.py`, expected to fail.
