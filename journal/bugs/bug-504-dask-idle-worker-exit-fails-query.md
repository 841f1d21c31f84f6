# K504: retiring an idle Dask worker during a later query replaced a persisted result

Status: fixed

Severity: wrong answer

**Found by** the independent, model-run test of the fixes of Dask and of the clients.

**Symptom**: With an input that differs when it is computed again, the earlier result was replaced, or the query raised
`DataLossError`.

**Cause**: Any worker that left made the new run count as the repair of a loss.

**Fix**: It counts as one only if a task of an earlier query has to run afterwards.

**Cost**: None.

**Tests**: `test_retired_worker_does_not_replace_an_earlier_result`. The script is
`tests/reproductions/connectors/dask_idle_worker_exit_fails_query.py`.
