# K502: Slices of one Dask shuffle with different columns mixed two computations after a lost worker

Status: fixed

Severity: wrong answer

**Found by** the independent, model-run test of the fixes to Dask, the clients and the commands.

**Symptom**: With a random key and one killed worker, 25% of the query's rows were missing and 25% duplicated, without
an error.

**Cause**: Dask's optimizer pushed a selection of columns, or a filter, below the shuffle for only one slice. The slices
then had separate barriers that shared only the input's tasks, and only the runs of one barrier were compared.

**Fix**: One shuffle of a query stays one shuffle. Nothing is pushed below a lowered coflow shuffle. If the earlier,
logical pass has duplicated a shuffle, the query is optimized again without that pass. Two shuffles that the program
itself has made of one input remain separate; if one restarts with other rows after its barrier, and the other has
results, it raises `DataLossError`.

**What failed**: Comparing digests at a restart missed a shuffle that restarts before its first barrier. Disabling only
the rules of the lowered shuffle still left two shuffles where one consumer repartitions a filtered frame.

**Cost**: A selection of columns after `partitions[...]` no longer narrows the shuffle, and `shuffle` always moves
its key columns. A query whose shuffle would be
duplicated moves all columns and rows. One with two shuffles of one input by the same key is lowered twice, which can
repeat the quantile pass of a sort.

**Tests**: `test_slices_with_different_columns_are_not_mixed` and `test_two_shuffles_of_a_changed_input_are_not_mixed`.
The script is `tests/reproductions/connectors/dask_projected_slices_mix_computations.py`.
