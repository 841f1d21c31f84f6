# K900: A rejected Dask query could be published, and its dataset mixed two computations

Status: partly fixed
Severity: wrong answer

Remaining: The futures of a Dask query that was rejected for mixing two computations of a changed input lose their error in a `distributed.Queue`, and probably in a `distributed.Variable`, and then return the mixed rows

**Found by** the independent, model-run test of the latest fixes.

**Symptom.** With a random key, one client held two halves of a shuffle from two runs. Another computed and published
all outputs. The dataset lacked 25% of the rows, with no error.

**Cause.** The fix of K542 fails a started task only in the futures of the rejected client. A dataset holds the keys
without that error, and since the fix of K852 the client's own error ends with its futures.

**Fix.** `publish_dataset` raises the `DataLossError` of such a future and publishes nothing. The scheduler checks after
it has read the client's graphs. `Queue.put` and `Variable.set` neither name their client nor wait for its graphs, so
this check cannot serve them.

**Cost.** One lookup for each published key.

**Tests.** `test_rejected_query_is_not_published`, which fails without the fix. Script:
`connectors/dask_rejected_query_publishes_mixed_rows`.
`connectors/dask_rejected_query_enqueues_mixed_rows` shows what remains, and is expected to fail. `Variable` was not run.
