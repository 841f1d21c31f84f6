# K761: While a Dask client kept a failed query, a task on an earlier result destroyed that result

Status: fixed
Severity: other

**Found by** the independent, model-run test of the latest fixes.

**Symptom.** D5. With no fault and a random key, the client held three finished partitions, and a `persist` that had
failed with the `DataLossError` of K542. `client.map(len, futures)` then failed all three finished futures, and the
`len` tasks stayed pending. Release 0.5.0 finishes all six.

**Cause.** The barrier raised the error of one query, although all queries of a shuffle share it. Dask fails each
finished result that a new graph uses if its dependency has failed.

**Fix.** An error belongs to the unfinished tasks of the query that has it. The scheduler fails that query's requested
tasks instead of the barrier, hides finished results from Dask's pass that spreads errors, and clears an error on which
no future depends. That also covers a barrier whose input fails. A result that is lost beside a rejected query is now
computed again (K741).

**Cost.** The connector wraps two private methods of Dask's scheduler.

**Tests.** `test_failed_query_leaves_earlier_results_usable`, `test_query_that_includes_earlier_results`,
`test_later_query_does_not_clear_a_data_loss` and `test_result_that_is_lost_beside_a_failed_query_runs_or_fails` each
have a case that fails without the fix. Script: `connectors/dask_failed_query_destroys_finished_results`.
