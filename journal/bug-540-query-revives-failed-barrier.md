# K540: After a lost worker, the next query of a persisted Dask shuffle clears its `DataLossError` and mixes two computations

Status: open

Severity: wrong answer

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: The key is random, and a worker that holds only consumed partitions is killed during `itertuples`. The
barrier raises `DataLossError`, but the client never sees it. In about half of the runs the iteration ends with 8% of
the rows missing and 8% duplicated, and the persisted frame stays mixed for later queries. This breaks D5 and the fix of
K426.

**Cause**: When a graph uses a finished task whose dependency has failed, Dask moves that task from `memory` to `erred`,
and then runs it and the failed barrier again. Those transitions have an `update-graph` stimulus, so
`LineageTable.handle_transition` sets `is_new_query`, and the run releases nothing and raises nothing. The scheduler's
transition log shows this sequence.

**Tests**: `connectors/dask_query_revives_failed_barrier`.
