# K960: After late bytes of a reply, a gather never asks for that reply again

Status: fixed
Severity: other

**Found by** a simulation of a lead from the independent, model-run test of the gather fixes: `memory_quota_bytes` of 6 MiB, 5% loss and 12 concurrent gathers.

**Symptom.** G5, B14: a gather waited for a partly received reply until its deadline of 12 s, on healthy hosts. With K961, so did the lead's
other gathers. A sender's restart has the same effect with default settings.

**Cause.** `ShardMonitor` schedules no check for a shard whose retry is queued, because sending the retry does. Bytes that arrived before the
retry's turn cancelled it, so no check followed. If the sender then evicted the reply or restarted, it ignored the lead's grants, and no request was repeated.

**Fix.** Cancelling a retry schedules a check.

**Cost.** With K885 and K961, the on-time share of 15 simulated workloads changed by -0.3 to +1.0 points on seed 1.

**Tests.** `DeadHostTest.AsksAgainAfterLateBytesHaveCancelledARetry` fails without the fix. The simulation stalled in 1 of 16 seeds, and in 0 of 200 with both fixes.
It was not run on real daemons.
