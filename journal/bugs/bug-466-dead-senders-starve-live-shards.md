# K466: Dead senders kept a gather's live shards from sending

Status: fixed
Severity: other

**Found by** the independent, model-run test of the gather fixes.

**Symptom.** A gather with `min_reply_count` and a small quota missed. The fix of K149 caused this.

**Cause.** The flows of dead senders kept their reservations, so no other flow started.

**Fix.** A flow whose sender ignores a probe gives up its reservation until its next grant.

**Cost.** None known.

**Tests.** `GatherRecoveryTest.DeadSendersReserveNoMemory`. Script: `gather/dead_senders_starve_live_shards`.
