# K2061: A Dask group-by's shift takes the previous row by index label

Status: fixed
Severity: wrong answer

**Found by** an independent, model-run test of the fixes for absent shards, versions and Dask.

**How it showed.** After `read_csv` of four files, 118 of 120 rows of `assign(result=groups.shift())` differ from pandas. 0.7.0 and P2P raise `ValueError`.

**Cause.** Dask sorts the shuffled rows of a shift by their index, and the fix of K2020 followed it. That fix also removed the error for duplicate labels.

**Fix.** The rows and the keys are sorted by their origins before the function runs, also for `transform`, `ffill` and `bfill`, which had relied on the order of the shuffle.

**Tests.** `test_order_dependent_chain_ignores_the_labels` and the test after it, in `tests/python/test_dask_chains.py`. Script: `connectors/dask_shift_of_csv_files_takes_wrong_rows`.
