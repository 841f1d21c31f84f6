# K541: After another query of a changed input, a lost worker made Dask's `itertuples` mix two computations

Status: fixed

Severity: wrong answer

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: 22% of the rows were missing and 22% duplicated, without an error.

**Cause**: The second query replaced the shuffle's digest. After the loss, the first query's results were replaced
without a check for consumed ones.

**Fix**: Each result of an earlier query keeps its own digest. If one is lost and they cannot all be replaced, the
barrier runs again and raises `DataLossError` unless it gets that digest.

**Cost**: Outputs of the later query from which the lost result would be computed fail too.

**Tests**: `test_later_query_does_not_hide_a_changed_input`. The script is
`tests/reproductions/connectors/dask_later_query_hides_changed_input.py`.
