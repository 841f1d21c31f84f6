# K962: The unsent replies for a crashed lead fill a shard's quota until their deadline

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** G5, R5: a lead crashed during a gather of 26 replies of 8 MiB with a timeout of 60 s. The idle shard then refused that user's calls from every lead.
After the fix of K885 it still refused large replies.

**Cause.** Only sent replies could be evicted. A lost cancellation, a paused caller or a one-way partition pinned replies in the same way.

**Fix.** While a reply with over 1 s left stays unsent, the shard pings its lead every 250 ms, and reports the reply at intervals that double. A lead cancels a reply that
it does not need, also one of an earlier incarnation. Before it refuses a call or a reply, a shard evicts the replies for leads that have ignored four Pings, or have answered a report with `is_caller_paused`. See also K967.

**Cost.** Those datagrams, and an optional field in GatherStatus. If a silent lead or a paused caller returns, the handlers of its evicted calls run again. A lead of 0.5.0 does not repeat a cancellation or report a pause.

**Tests.** `GatherIsolationTest.RepliesForADeadLeadMakeRoomForTheSameUser` and `UnsentReplyTest.MakesRoomWhileItsCallerIsPaused` fail without the fix. Scripts: `gather/crashed_lead_fills_shard_quota`, which now asks for large replies,
`gather/paused_caller_pins_shard_quota` and `gather/lost_cancellations_fill_shard_quota`.
