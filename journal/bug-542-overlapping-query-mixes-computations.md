# K542: With no fault, a Dask query that includes outputs of an earlier one mixes two computations

Status: partly fixed

Severity: wrong answer

Remaining: If the client holds finished futures of every requested partition, from queries whose input differed, Dask returns them together.

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: The key was random. The client held the futures of half of a shuffle's partitions, and then computed all.
25% of the rows were missing and 25% duplicated, as with P2P.

**Cause**: Dask reuses finished tasks whose keys are the same.

**Fix**: The scheduler plugin records the digests of the results that each new graph reuses, and the barrier raises
`DataLossError` if its run has another. Once the failed query is dropped, the barrier's error is cleared, so the earlier
results stay usable.

**What failed**: Releasing the results of a query that requests only finished futures raised no error, because Dask's
client fetches those without waiting for the scheduler to read the graph.

**Cost**: A query that computes from the results of two differing queries also fails those results.

**Tests**: `test_query_that_includes_earlier_results`; the script `dask_overlapping_query_mixes_computations` now holds.
`tests/reproductions/connectors/dask_finished_queries_mix_computations.py` shows what remains, and is expected to fail.
