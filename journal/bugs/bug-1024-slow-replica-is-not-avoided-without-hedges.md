# K1024: A slow replica is not avoided if handlers take over half of the timeout

Status: fixed
Severity: other

**Found by** an independent, model-run test on real daemons, before the release. The machine was heavily loaded.

**Symptom.** Handlers take 60% of the timeout, and on one replica of three they are three times slower but have free workers. A third of the gathers miss, for as long as that lasts. This is worse than in 0.6.0.

| Complete gathers, one run each | Now | 0.6.0 |
|---|---|---|
| 12 shards, timeout of 3 s | 84 of 125 | 96 |
| 12 shards, 1 s | 133 of 200 | 150 |
| 1 shard, 2 s | 133 of 200 | 177 |

At a load average near 700 on 32 CPUs, the lead also shed 32 of 80 such gathers. That did not recur at a lower load.

**Cause**, from the code. A service becomes an [outlier](../outlier-table.md) when all of its workers stall, or when another replica answers its calls sooner. Here no hedge can finish, and a call that expires accuses nobody.
An entry also lasts at most 600 ms, which is less than one such call.

**Fix.** After a call has expired, its host runs new calls as [trials](../service-trials.md) while their leads use another replica. If that one answers and the trial does not, the service is faulty, and declines its calls.
The first row then had 119 of 125 in one run. Five of those misses start before the first slow call has expired.

**Tests.** `TrialWidthTest.SlowZoneIsAvoidedAlthoughNoHedgeCanFinish`, `TrialTest.ShardThatExpiresOnEveryReplicaEjectsNone` and `tests/reproductions/gather/slow_zone_is_not_avoided_without_hedges.py`.
