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
checks those itself, after a marker has made the round trip behind its graphs. A graph that uses another client's futures
directly is checked as if it contained their shuffle.

**What failed.** The independent, model-run test of the first version found that it missed lists of futures, failed
`timeout=0`, and let plain values overtake futures. The second used Dask's `futures_of`, which missed other containers
and failed for a sorted frame.

**Cost.** A value for a queue or a variable is pickled once more. One lookup for each published key. The first `put` or `set` after a graph of several keys waits
until the scheduler has read that graph.

**Tests.** `test_rejected_query_is_not_published` and `test_rejected_query_is_not_shared`, which fail without the fix.
Scripts: `connectors/dask_rejected_query_publishes_mixed_rows`, `connectors/dask_rejected_query_enqueues_mixed_rows`,
`connectors/dask_rejected_query_enqueues_list`, `connectors/dask_import_changes_queue_put`,
`connectors/dask_rejected_query_enqueues_defaultdict`, `connectors/dask_import_fails_put_of_sorted_frame`.
`test_task_on_the_futures_of_another_client_does_not_mix_runs` and `test_queue_accepts_a_future_with_a_timeout_of_zero` fail with the first version.
