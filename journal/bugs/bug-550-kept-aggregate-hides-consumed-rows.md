# K550: If a Dask client kept an aggregate of a shuffle, a lost worker mixed the partitions that it consumed

Status: fixed

Severity: wrong answer

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: With a random key, 22% of the rows were missing and 22% duplicated, without an error.

**Cause**: A future counted as dropped only once Dask had forgotten its task, and Dask keeps a task that has a
dependent.

**Fix**: A finished result counts as consumed as soon as no client wants it.

**Cost**: With a changed input, a loss after the client has dropped an intermediate future now raises `DataLossError`,
even if it never fetched that future.

**Tests**: `test_kept_aggregate_does_not_hide_a_consumed_output`. The script is
`tests/reproductions/connectors/dask_kept_aggregate_hides_consumed_rows.py`.
