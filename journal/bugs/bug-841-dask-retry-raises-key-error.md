# K841: `client.retry` of a Dask shuffle raised `KeyError`

Status: fixed
Severity: other

**Found by** a lead of the independent, model-run tests.

**Symptom.** The retry of a future whose dependency had failed raised `KeyError`, although the tasks ran again. Nothing
compared their rows with those of a later query, whose outputs they could use.

**Cause.** Dask's scheduler names every retried task, and its client looks up a future for each.

**Fix.** The scheduler names only the client's own keys. It refuses a retry with `DataLossError` while the shuffle has
results of two differing computations, because it cannot tell to which the tasks belong.

**Cost.** That refusal also applies to a retry that would have been consistent.

**Tests.** `test_retry_completes_a_query_from_one_computation` and `test_retry_does_not_use_the_rows_of_a_later_query`,
which fail without the fix.
