# K859: With no fault, two rejected Dask queries in a row destroyed an earlier result

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** With a random key, a finished future became `lost`.

**Cause.** The second query adopted a split of the first one's discarded run, so its shuffle restarted. Each restart
released every output, and counted as the repair of a loss.

**Fix.** A restart for such a split keeps the outputs, and the repetition of a run that has produced nothing is no loss.

**Cost.** None.

**Tests.** `test_restart_before_the_barrier_keeps_earlier_results`, which fails without the fix. Script:
`connectors/dask_rejected_queries_destroy_result`.
