# K426: Dask: slices of one shuffle still mix two computations after a lost worker

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** D5: one query concatenates `shuffled.partitions[:12]` and `shuffled.partitions[12:]`, the key is random,
and a worker is killed after the first part has finished. Without an error, 25% of the rows are missing and 25%
duplicated. `persist().itertuples()` does the same (`--iterate`). K58 names fetched values as a limit, but
`docs/dask.md` says never.

**Cause.** Dask pushes each slice into a shuffle of its own, with its own barrier. `Lineage` compares only the runs of
one barrier, so the slice that restarts never releases the other. With `itertuples`, the client still holds every
future, so no `DataLossError` is raised.

**Tests.** `connectors/dask_partition_slices_mix_computations`, expected to fail.
