# K584: One dead host's shards take all retries, so healthy shards are not asked again

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes of gathers, shedding, restarts and memory.

**Symptom.** G5, G9: with default settings, the first 40 shards of a gather are on a dead host. A later shard whose
request was lost had no reply 2.7 s after the loss ended, and the gather missed its `min_reply_count` in 3 of 3 runs.
With the dead shards listed last, none missed. Without any loss, 1 of 3 gathers whose later shards had to fail over
missed too. Release 0.5.0 also fails the script.

**Cause.** `ShardMonitor::CheckShards` spends the two retries of each round on the first due shards by index. The
backoff of a silent shard is capped, so with about a dozen of them, two are always due. Only running shards take turns
(K97).

**Fix.** A round that retries a silent shard sends one further retry, to the overdue host that has had none for longest.

**Cost.** Three retries in such a round instead of two. With many dead hosts, a live one waits one round for each.

**Tests.** `DeadHostTest.LiveShardIsAskedAgain`. Script: `gather/dead_shards_take_all_retries`.
