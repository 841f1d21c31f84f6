# K741: While a Dask client keeps a failed query, an earlier result that is lost stays lost without an error

Status: open

Severity: other

**Found by** the independent, model-run test of the fixes to planned restarts, the clients and Dask.

**Symptom**: The key is random. The client holds half of a shuffle's partitions, and a `persist` of all that has failed
with the `DataLossError` of K542. After a worker is killed, two of the three earlier futures stay `lost`, and no task
runs (observed for 30 s). D5 promises a restart or an error. Release 0.5.0 computes them again.

**Cause**: The barrier stays `erred` while the failed query is held. The lost tasks are then `released` or `waiting`
behind it, and neither run nor get its error. Further queries in that state also raise `AttributeError` ("'NoneType'
object has no attribute 'with_traceback'") instead of `DataLossError`, and a second `persist` fails the finished futures.

**Tests**: `connectors/dask_failed_query_leaves_futures_lost`.
