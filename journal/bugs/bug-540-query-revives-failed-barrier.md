# K540: After a lost worker, the next query of a persisted Dask shuffle cleared its `DataLossError`

Status: fixed

Severity: wrong answer

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: With a random key and a worker killed during `itertuples`, 8% of the rows were missing and 8% duplicated,
without an error.

**Cause**: When a graph uses a finished task whose dependency has failed, Dask discards that result and runs the failed
barrier again. That run counted as a new query's, which releases and raises nothing.

**Fix**: A lost result is recorded until a run has replaced it, whatever starts that run.

**Cost**: Queries of that shuffle fail until the client has dropped its futures, as the error says.

**Tests**: `test_later_query_does_not_clear_a_data_loss`. The script is
`tests/reproductions/connectors/dask_query_revives_failed_barrier.py`.
