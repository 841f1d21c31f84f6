# K425: a second Dask query of a shuffled frame cancelled a persisted result

Status: fixed

Severity: lost data

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: With no fault and an input that differs when it is computed again, a second query cancelled the futures of
the first for good, or replaced their rows.

**Cause**: Both queries share the barrier, so the second is a new run with another digest. The fix of K58 then released
the first query's results, although none was lost.

**Fix**: A run that a new graph has started leaves earlier results alone.
If a worker with a part of those results is lost later, all of them are computed again from the latest run. Where a
restart would release a task that cannot run again, the barrier raises `DataLossError` instead.

**Cost**: None.

**Tests**: `test_second_query_keeps_a_persisted_result`. `test_earlier_query_is_not_completed_from_a_later_run` guards
the later loss, and passes on the old code too. The script is
`tests/reproductions/connectors/dask_second_query_destroys_persisted.py`.
