# K853: A repeated Dask query failed in a thread that outlived the main thread

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** `cannot schedule new futures after interpreter shutdown`.

**Cause.** The check of K542 used an executor.

**Fix.** It uses the client's connection, or in an asynchronous client a plain thread.

**Cost.** None.

**Tests.** `test_query_is_repeated_after_the_main_thread_has_ended` fails if the blocking client's check uses an executor. No test covers the asynchronous
client's thread. Script: `connectors/dask_query_check_fails_after_main_thread`.
