# K856: After a rejected Dask query and a lost worker, an earlier result stayed lost

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** Its future neither ran nor failed.

**Cause.** The plugin released it with the rest of its query, and Dask does not resume a task whose dependency has an
error (K741).

**Fix.** The plugin also runs or fails every task that it has released itself.

**Cost.** None.

**Tests.** `test_result_that_is_released_behind_a_rejected_task_gets_its_error`, which fails without the fix. Script:
`connectors/dask_lost_result_hangs_after_rejection`.
