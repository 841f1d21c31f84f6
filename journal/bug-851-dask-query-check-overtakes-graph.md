# K851: The client's check of a Dask query overtook its earlier graph, and missed a mix of two computations

Status: partly fixed
Severity: wrong answer

Remaining: An asynchronous Dask client still mixes two computations of a changed input if it submits three overlapping queries before any has a result

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** With a random key and large graphs, a query that directly followed an overlapping one lacked 25% of the
rows.

**Cause.** The check of K542 reached the scheduler before the earlier graph had any task.

**Fix.** The client first waits until the scheduler has read the graphs of its pending futures. An asynchronous client
cannot, so the scheduler records the reused digests for those keys, and their barrier compares them.

**Cost.** The submitting call blocks meanwhile, for at most 60 s.

**Tests.** `test_query_follows_a_graph_that_the_scheduler_has_not_read`, which fails without the fix. Script:
`connectors/dask_query_check_overtakes_graph`.
`connectors/dask_async_queries_mix_computations` shows what remains, and is expected to fail.
