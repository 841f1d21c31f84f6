# K541: After another query of a changed input, a lost worker makes Dask's `itertuples` mix two computations

Status: open

Severity: wrong answer

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: The source changes once during `itertuples` of a persisted shuffle, the client persists a slice of the same
shuffle, and a worker is killed. 22% of the rows are missing and 22% duplicated, without an error. Without the second
query, the iteration raises `DataLossError`. This breaks D5.

**Cause**: The second query replaces `Lineage.digest`. After the loss, `handle_worker_loss` releases the outdated tasks
without `_explain_irreplaceable_results`, and the new run has the latest digest, so `has_consumed_results` is never
checked.

**Tests**: `connectors/dask_later_query_hides_changed_input`.
