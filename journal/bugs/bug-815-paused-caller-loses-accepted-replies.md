# K815: A shard whose quota is full can evict an unsent reply, so its handler runs again or the shard fails

Status: open
Severity: other

**Found by** a comparison of the manual with the promises of 0.5.0.

**Symptom.** G6, R5: 0.5.0 evicted only sent replies. This affects a silent lead, a paused caller and a user above its share.

**Cause.** The fixes of K864 and K962.

**Why it is not fixed.** With a bounded quota, either the old reply or the new call must yield. Keeping the reply let one dead lead or one
user fail the calls of all others.

**Tests.** `gather/paused_caller_loses_accepted_replies` is expected to fail.
