# K504: Retiring an idle Dask worker during a later query replaces a persisted result, or raises `DataLossError`

Status: open

Severity: wrong answer

**Found by** the independent, model-run test of the fixes to Dask, the clients and the commands.

**Symptom**: The input has a column with the time of its loading. Two partitions of the shuffle are persisted. While a
query of a third loads its input, a worker that never ran a task is retired, as on an adaptive cluster. Nothing is lost,
but the persisted partitions get other rows (`--without-count`), or, if the client has called `len` on them, the later
query raises `DataLossError`. 0.5.0 and P2P keep the rows and answer. docs/dask.md#failures promises that if an input
"differs for a later query of the same frame", "each query has the rows of its own computation".

**Cause**: `LineageTable.handle_worker_loss` clears `is_new_query` of every lineage when any worker leaves, even if it
held no result. The barrier then takes the new query for the replacement of a lost result.

**Tests**: `connectors/dask_idle_worker_exit_fails_query`.
