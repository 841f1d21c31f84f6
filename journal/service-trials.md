# A faulty service is tested by trials

**Problem.** An entry of the [outlier table](outlier-table.md) expires after at most 600 ms, and the next call then tests the replica. That fails in three ways.
If handlers take over half of the timeout, no hedge can save that call, so each test is a miss and gives no evidence ([K1024](bugs/bug-1024-slow-replica-is-not-avoided-without-hedges.md)).
At 5 gathers a second every call is such a test, so a hung zone cost 30% more handler runs. And each test of a failing replica needs a failover token ([K1022](bugs/bug-1022-bad-queries-block-failover.md)).

**Decision.** The verdict stays at the host, and ends by evidence instead of by time. A faulty service declines its calls, and runs one in 16 of them nevertheless. The lead moves that call too, and its cancellation tells the host the other replica's time.
An entry of the table now only saves the round trip of a decline. [The gather layer's README](../src/core/gather/README.md#outliers) has the rules.

| Option, not built | Why not |
|---|---|
| Lifetimes of several timeouts | Each expiry still costs a gather, and a fault that moves would keep every zone listed |
| The lead accuses a replica whose call expires after the other shards have answered | It takes an expensive shard for a slow replica, and a gather of one shard has no others |
| Expiries count like overtaken calls | A shard that expires on every replica would eject all of them for their other shards |
| Trials at an interval | At a low rate every call is a trial, and at a high rate the return takes needlessly long |

A trial is not cancelled until it has run for twice its rival's time. Otherwise a handler that honors cancellations would always end with its rival, and prove nothing.

## Result

| Case | Before | Now |
|---|---|---|
| Real daemons, handlers of 1.8 s and a timeout of 3 s, one zone three times slower: complete gathers of 125, one run | 84 | 119 |
| Real daemons, four stalls of a zone: misses of 160, one run | 23 | 0 |
| Real daemons, a failing replica and a quarter of bad queries: valid ones of 240 that complete | 236 to 239 | 240 |
