# K503: a `Read` that fitted in memory was refused beside another, or after a fork

Status: fixed

Severity: other

**Found by** the independent, model-run test of the fixes of Dask and of the clients.

**Symptom**: It failed with `resource_exhausted`, for good in a child that was forked during a `Read`.

**Cause**: The fix of K420 reserved the size of each running `Read`, which counted its copied bytes twice and was
inherited by a child.

**Fix**: The reservation is removed.

**Cost**: Concurrent `Read`s are again checked separately, as in 0.5.0.

**Tests**: `test_running_read_counts_once_against_the_memory_limit`, which failed in three of three runs with the
reservation restored. Only the script covers the fork: `tests/reproductions/clients/concurrent_reads_refused_below_limit.py`.
