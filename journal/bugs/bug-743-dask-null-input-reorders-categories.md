# K743: One Dask input with an unordered categorical changed the order of the others' categories

Status: fixed

Severity: wrong answer

**Found by** the independent, model-run test of the fixes to planned restarts, the clients and Dask.

**Symptom**: Beside an input with one null in an unordered categorical, `low < high` and `low < medium < high` became
`low < high < medium`.

**Cause**: The fix of K543 merged the orders only of a field that is ordered in every input.

**Fix**: The barrier raises `TypeError` for a field that is ordered in only some of the inputs that have rows.

**Cost**: Such a shuffle fails, as it does with P2P and release 0.5.0.

**Tests**: `test_categories_that_only_some_inputs_order_are_rejected`. The script is
`tests/reproductions/connectors/dask_null_input_reorders_categories.py`.
