# K542: With no fault, a Dask query that includes outputs of an earlier one mixes two computations

Status: open

Severity: wrong answer

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: The key is random. The client holds the futures of half of a shuffle's partitions, and then computes all.
25% of the rows are missing and 25% duplicated, without an error. The same happens if it cancels only the unfinished
futures of a query and submits it again. docs/dask.md says that each query has the rows of its own computation. P2P
mixes them too, as in K59; an error would keep the promise.

**Cause**: Dask reuses the finished tasks, whose keys are the same. With `is_new_query`, `release_outdated_results` only
marks them as outdated, although the new graph depends on them.

**Tests**: `connectors/dask_overlapping_query_mixes_computations`.
