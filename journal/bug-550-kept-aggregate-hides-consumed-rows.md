# K550: If a Dask client keeps an aggregate of a shuffle, a lost worker mixes the partitions that it consumes

Status: open

Severity: wrong answer

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: The key is random. The client fetches the partitions in turn and drops each future, but keeps the future of
a count of all rows. After a worker is killed, 22% of the rows that it gets are missing and 22% duplicated, without an
error. Without the count it gets `DataLossError`, as docs/dask.md promises once a future was dropped (D5, K59).

**Cause**: `_explain_irreplaceable_results` sees a dropped future only when Dask forgets its task. A task that has a
dependent is only released, so it stays among the barrier's dependents, and `has_consumed_results` stays false.

**Tests**: `connectors/dask_kept_aggregate_hides_consumed_rows`.
