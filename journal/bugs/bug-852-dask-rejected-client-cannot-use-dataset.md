# K852: After a rejected Dask query, its client could not use another's published results

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** Its tasks on them raised `DataLossError`.

**Cause.** The fix of K542 kept a client's error after it had dropped the future.

**Fix.** The error ends with the future.

**Cost.** None.

**Tests.** `test_client_uses_a_dataset_after_dropping_its_rejected_query`, which fails without the fix. Script:
`connectors/dask_rejected_client_cannot_use_dataset`.
