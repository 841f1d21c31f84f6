# K851: The client's check of a Dask query overtook its earlier graph, and missed a mix of two computations

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** With a random key and large graphs, a query that directly followed an overlapping one lacked 25% of the
rows.

**Cause.** The check of K542 reached the scheduler before the earlier graph had any task.

**Fix.** The client first waits until the scheduler has read the graphs of its pending futures. An asynchronous client
cannot, so the scheduler keeps the query until its graph arrives, and checks it again for each earlier graph of that
client. Recording only the digests that existed at the call failed: with two unread graphs there were none.

**Cost.** The submitting call blocks meanwhile, for at most 60 s. In an asynchronous client, the error also fails the
unread query whose futures the rejected one shares.

**Tests.** `test_query_follows_a_graph_that_the_scheduler_has_not_read` and
`test_asynchronous_query_follows_two_unread_graphs`, which fail without the fix. Scripts:
`connectors/dask_query_check_overtakes_graph`, `connectors/dask_async_queries_mix_computations`.
