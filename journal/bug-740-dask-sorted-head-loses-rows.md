# K740: With no fault, `head` and `tail` of a sorted Dask frame lose rows beside other results of that frame

Status: open

Severity: wrong answer

**Found by** the independent, model-run test of the fixes to planned restarts, the clients and Dask.

**Symptom**: `dask.compute(s.head(1000, compute=False), s.tail(1000, compute=False), s.map_partitions(len), s.price.sum())`,
where `s` is the result of `sort_values`, returns only about 500 rows for each of the first two.
P2P and release 0.5.0 return 1,000 (D1).

**Cause**: The fix of K502 lowers a query with a duplicated shuffle before it simplifies it. Dask's logical pass is not
only an optimization: it turns `Head` and `Tail` of a sort into `NFirst` and `NLast`. Without it, they read only the
first or the last partition.

**Tests**: `connectors/dask_sorted_head_loses_rows`.
