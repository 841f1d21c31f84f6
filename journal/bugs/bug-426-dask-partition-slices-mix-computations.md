# K426: slices of one Dask shuffle mixed two computations after a lost worker

Status: fixed

Severity: wrong answer

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: With a random key, 25% of the rows were missing and 25% duplicated, in a query of two slices and in
`itertuples`.

**Cause**: Each slice had a barrier of its own, and only the runs of one barrier were compared. `itertuples` drops the
future of each partition's copy, but holds those of the outputs, so nothing showed that rows had been consumed.

**Fix**: All slices of a shuffle share its splits and its barrier. If the input has changed after the client has dropped
the future of any finished task after the barrier, the barrier raises `DataLossError`.

**Cost**: A query of a few outputs writes all rows to the workers' files. It moves only the buckets that it needs,
unless Dask has fused its receive tasks with others. The scheduler cannot see `result()` on a future that the client
keeps: such a future gets a new result, which the client must fetch again.

**Tests**: `test_slices_of_a_shuffle_have_the_rows_of_one_computation` and
`test_changed_input_fails_after_the_client_has_consumed_a_partition`. The script is
`tests/reproductions/connectors/dask_partition_slices_mix_computations.py`.
