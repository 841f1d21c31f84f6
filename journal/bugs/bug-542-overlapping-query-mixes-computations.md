# K542: With no fault, a Dask query that included outputs of an earlier one mixed two computations

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** The key was random. The client held the futures of half of a shuffle's partitions, and then computed all.
25% of the rows were missing and 25% duplicated, as with P2P.

**Cause.** Dask reuses finished tasks whose keys are the same.

**Fix.** The scheduler compares the digests of the results that each new graph reuses, with each other and with the run
that the graph needs, and fails the query with `DataLossError` if they differ. A check on the scheduler alone failed,
because Dask's client fetches the futures that it holds without waiting for the scheduler to read the graph. So a client
that holds two or more of a query's futures first asks the scheduler, and the submitting call raises the error.

**Cost.** For such a query the client materializes the graph, and if that has a shuffle, blocks for one call to the
scheduler, also in an asynchronous client.

**Tests.** `test_query_that_includes_earlier_results`, `test_query_of_only_finished_results` and
`test_asynchronous_query_of_only_finished_results`. Scripts: `connectors/dask_overlapping_query_mixes_computations`,
`connectors/dask_finished_queries_mix_computations`.
