# K854: Another client's overlapping Dask query fails a running query whose input has changed

Status: open
Severity: other

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** With a random key, a query that reuses no result raises `DataLossError`, even if the other client has
cancelled its query.

**Cause.** Both queries request the same tasks, and the barrier fails those tasks for every client. Failing only the
later client's futures would miss those that it has published meanwhile.

**Tests.** `connectors/dask_later_query_fails_running_query`.
