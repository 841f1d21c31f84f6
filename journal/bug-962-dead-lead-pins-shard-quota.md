# K962: The unsent replies for a crashed lead fill a shard's quota until their deadline

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** G5, R5: a lead crashed during a gather of 26 replies of 8 MiB with a timeout of 60 s. The idle shard then refused that user's calls from every lead.
After the fix of K885 it still refused large replies.

**Cause.** Only sent replies could be evicted. A lost cancellation or a paused caller pinned replies in the same way.

**Fix.** Before it refuses a call or a reply, a shard evicts the unsent replies of gathers that have granted it nothing for 1 s. A lead that still needs one repeats its request.

**Cost.** The handler of such a call runs again, as after any eviction.

**Tests.** `GatherIsolationTest.RepliesForADeadLeadMakeRoomForTheSameUser` fails without the fix. Scripts: `gather/crashed_lead_fills_shard_quota`, which now asks for large replies,
and `gather/lost_cancellations_fill_shard_quota`.
