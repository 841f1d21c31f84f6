# K761: While a Dask client keeps a failed query, a task on an earlier result destroys that result and can hang

Status: open
Severity: other

**Found by** the independent, model-run test of the latest fixes.

**Symptom.** D5; the fix of K741 is incomplete. There is no fault, and the key is random. The client holds three finished partitions, and a `persist`
that has failed with the `DataLossError` of K542. `client.map(len, futures)` then fails all three finished futures, two of them with
`RuntimeError('Worker holding Actor was lost')`. Their `len` tasks stay pending, in one run for all of 60 s. Release 0.5.0 finishes all six.

**Cause.** Probable, from reading the code. The barrier stays `erred` while the failed query is held, and Dask fails each result in memory
that a new graph uses if its dependency has failed. `_propagate_barrier_error` does not reach the new tasks.

**Tests.** `connectors/dask_failed_query_destroys_finished_results`.
