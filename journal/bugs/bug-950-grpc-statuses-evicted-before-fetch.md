# K950: In a burst, long gRPC statuses lost their details

Status: partly fixed
Severity: other
Remaining: A long gRPC status is still truncated before the deadline if its bridge holds 96 MiB of later ones that are not fetched either.

**Found by** the independent, model-run test of the clients.

**Symptom.** With the aggregator's bridge paused for 4 s, 970 of 2,000 statuses arrived truncated, 35 s before the deadline (N5).

**Cause.** A shard's bridge kept only its latest 1,024 long statuses, whatever their size.

**Fix.** It keeps each until 5 s after its deadline, within 96 MiB. That is about 200,000 statuses of this size, or 1,024 of the largest.
The manual lists the limit. Statuses that have been fetched are evicted first, so the callers that keep up cannot displace those of a suspended one.

**Why the rest is not fixed.** A suspended caller can leave any amount unfetched, and memory is finite. At the limit the bridge can only truncate a status, fail a call, or start no call until that caller returns.
Truncation keeps the code and the start of the message, and is marked. The other two would let one caller stop the service for all.

**Cost.** A bridge can use that much memory with small statuses too.

**Tests.** `test_many_long_statuses_wait_for_their_fetch` and `test_fetched_statuses_do_not_evict_one_that_waits` fail without the fix. Script: `connectors/grpc_status_lost_in_burst`.
`connectors/grpc_large_statuses_lost_in_burst` shows what remains, and is expected to fail.
