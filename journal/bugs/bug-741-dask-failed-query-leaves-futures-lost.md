# K741: While a Dask client kept a failed query, an earlier result that was lost stayed lost without an error

Status: fixed

Severity: other

**Found by** the independent, model-run test of the fixes to planned restarts, the clients and Dask.

**Symptom**: The client held half of a shuffle's partitions, and a `persist` that had failed with the `DataLossError` of
K542. After a worker was killed, the lost futures neither ran nor failed. The test also saw further queries in that
state raise `AttributeError` instead of `DataLossError`, and fail the finished futures; that was not examined.

**Cause**: The barrier stays failed while the failed query is held, and Dask leaves a lost task with a failed dependency
released.

**Fix**: After a loss, the plugin gives such tasks the error of their dependency. Since K761 a rejected query does not fail
the barrier, so a lost result that depends on no failed task is computed again.

**Cost**: None.

**Tests**: `test_result_that_is_lost_beside_a_failed_query_runs_or_fails`. The script is
`tests/reproductions/connectors/dask_failed_query_leaves_futures_lost.py`.
