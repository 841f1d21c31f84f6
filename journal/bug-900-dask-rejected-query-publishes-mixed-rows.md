# K900: A rejected Dask query could be published, and its dataset mixed two computations

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the latest fixes.

**Symptom.** With a random key, one client held two halves of a shuffle from two runs. Another computed and published
all outputs. The dataset lacked 25% of the rows, with no error.

**Cause.** The fix of K542 fails a started task only in the futures of the rejected client. A dataset holds the keys
without that error, and since the fix of K852 the client's own error ends with its futures.

**Fix.** `publish_dataset` raises the `DataLossError` of such a future and publishes nothing. The scheduler checks after
it has read the client's graphs. `Queue.put` and `Variable.set` do not name their client to the scheduler, so the client
checks those itself, after a marker has made the round trip behind its graphs.

**Cost.** One lookup for each published key. The first `put` or `set` of a future after a graph of several keys waits
until the scheduler has read that graph.

**Tests.** `test_rejected_query_is_not_published` and `test_rejected_query_is_not_shared`, which fail without the fix.
Scripts: `connectors/dask_rejected_query_publishes_mixed_rows`, `connectors/dask_rejected_query_enqueues_mixed_rows`.
