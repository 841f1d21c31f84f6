# K501: With no fault, later `dask.delayed` queries of a shuffle replace a finished result, then raise `DataLossError`

Status: open

Severity: wrong answer

**Found by** the independent, model-run test of the fixes to Dask, the clients and the commands.

**Symptom**: The input has a column with the time of its loading. The client applies one `dask.delayed` function to one
partition of `to_delayed()` after another, and keeps the future of the first result. The second query silently replaces
that result, and the third raises `DataLossError`. 0.5.0 and P2P answer all queries and keep the result.
docs/dask.md#failures promises that if an input "differs for a later query of the same frame", "each query has the rows
of its own computation".

**Cause**: The fix of K425 is incomplete. `_would_mix_results` takes tasks with one `group.name` for parts of one
collection. But the group of a string key is its prefix, which is the function's name for every `dask.delayed` call. So
`release_outdated_results` treats the new query as the completion of the old one.

**Tests**: `connectors/dask_later_delayed_query_fails`.
