# K502: Slices of one Dask shuffle with different columns can mix two computations after a lost worker

Status: partly fixed

Severity: wrong answer

**Found by** the independent, model-run test of the fixes to Dask, the clients and the commands.

**Symptom**: With a random key and one killed worker, 25% of the query's rows were missing and 25% duplicated, without
an error.

**Cause**: Dask pushes a selection of columns below the shuffle, so the slices get separate barriers that share only the
input's tasks. Only the runs of one barrier were compared.

**Fix**: If a restart finds that its input has changed, and another shuffle that shares an input task has results, the
barrier raises `DataLossError`. From the code, one case remains: a shuffle that restarts before its first barrier has no
digest to compare, although the other may have finished.

**Cost**: Two shuffles that share only a deterministic task also fail then, where a restart would have been right.

**Tests**: `test_slices_with_different_columns_are_not_mixed`. The script is
`tests/reproductions/connectors/dask_projected_slices_mix_computations.py`, and now holds. The remaining case has no
script.
