# K2062: A Dask group-by's apply is misaligned with its input

Status: fixed
Severity: wrong answer

**Found by** an independent, model-run test of the fixes for absent shards, versions and Dask.

**How it showed.** `frame.value - groups.apply(function)` with `group_keys=False` has 158 rows instead of 120, as with 0.7.0 and P2P.

**Cause.** That of K2020, whose fix left out `apply`.

**Fix.** If an `apply` with `group_keys=False` is combined with another frame, its rows return to the partitions of their input rows; see [the design](../dask-partitioning.md).
Cost: a second shuffle in such a query. If the function reorders or selects rows with duplicate labels, the combination raises `ValueError`.

**Tests.** `test_order_dependent_chain_ignores_the_labels` and the tests of `apply` in `tests/python/test_dask_chains.py`. Script: `connectors/dask_shift_of_csv_files_takes_wrong_rows --query apply`.
