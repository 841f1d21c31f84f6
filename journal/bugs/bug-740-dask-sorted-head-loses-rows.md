# K740: With no fault, `head` and `tail` of a sorted Dask frame lost rows beside other results of that frame

Status: fixed

Severity: wrong answer

**Found by** the independent, model-run test of the fixes to planned restarts, the clients and Dask.

**Symptom**: In one `dask.compute` with two statistics, `head(1000)` and `tail(1000)` of a sort returned about 500 rows
each.

**Cause**: The fix of K502 skips Dask's logical pass for a query with a duplicated shuffle. That pass also turns `Head`
and `Tail` of a sort into reductions; without it they read one partition.

**Fix**: Such a query first replaces each of those selections with what Dask makes of it alone.

**Cost**: None.

**Tests**: `test_head_and_tail_of_a_sort_span_partitions_beside_other_results`. The script is
`tests/reproductions/connectors/dask_sorted_head_loses_rows.py`.
