# K2225: After a burst of wide gathers, an idle client refuses a burst of narrow ones

Status: fixed
Severity: failed queries (regression since 0.7.0)

**Found by** the independent, model-run test of the fixes for overloads and clients. Release 0.7.0 does not have it.

**Symptom** A job runs 2,500 gathers of 1,000 shards. Six idle seconds later it starts 1,000 gathers of one shard with a timeout of 500 ms, while its daemon is stopped for the time of those calls.
About 470 end as `kRefused`, in five of six runs. A new client completes the same burst. The [manual](../../docs/overload.md#shedding) promises a refusal only for a wait of half of the timeout.

**Cause** From a reading of the code: `GatherQueue::send_interval_` changes only while gathers wait, and never expires. `ShouldRefuse` thus predicts the wait of narrow gathers from the time that the wide ones took.

**Fix** The estimate expires once the queue has been empty for a second.

**Tests** `GatherQueueTest.BurstIsNotJudgedByTheRateOfAnEarlierOverload`, and `clients/wide_burst_gets_later_burst_refused`.
