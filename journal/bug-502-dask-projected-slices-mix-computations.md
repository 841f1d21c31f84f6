# K502: Slices of one Dask shuffle with different columns mix two computations after a lost worker

Status: open

Severity: wrong answer

**Found by** the independent, model-run test of the fixes to Dask, the clients and the commands.

**Symptom**: The scenario of K426, in which the first slice also selects columns: `shuffled.partitions[:12][["row_id"]]`.
With a random key and one killed worker, 25% of the query's rows are missing and 25% duplicated, without an error.
Without the kill the result is exact. 0.5.0 fails in the same way. It breaks D5: "Rows of two computations are never
mixed".

**Cause**: Dask pushes a selection of columns below the shuffle, so the two slices get shuffles with different tokens
and barriers, which share only the input's tasks. `LineageTable` compares the runs of one barrier. After the loss, only
the unfinished slice's shuffle runs again, from a new computation of the shared input.

**Tests**: `connectors/dask_projected_slices_mix_computations`.
