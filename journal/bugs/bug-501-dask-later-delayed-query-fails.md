# K501: a later Dask query of one partition replaced the result of an earlier one

Status: fixed

Severity: wrong answer

**Found by** the independent, model-run test of the Dask fixes.

**Symptom**: With no fault and an input that differs when it is computed again, `dask.delayed` queries replaced a
finished result, and then raised `DataLossError`.

**Cause**: The fix of K425 still released earlier results whose task group the new query shared. For keys that are
strings, a group is only a common prefix.

**Fix**: A run that a new graph has started releases nothing.

**Cost**: None.

**Tests**: `test_queries_of_single_partitions_keep_each_others_results`. The script is
`tests/reproductions/connectors/dask_later_delayed_query_fails.py`.
