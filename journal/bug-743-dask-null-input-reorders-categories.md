# K743: One Dask input with only nulls in an ordered categorical changes the order of the others' categories

Status: open

Severity: wrong answer

**Found by** the independent, model-run test of the fixes to planned restarts, the clients and Dask.

**Symptom**: Two inputs have `low < high` and `low < medium < high`. A third has one null, in an unordered categorical.
After the shuffle, a sort by that column puts `medium` last for all 100 keys, without an error (D1). P2P and release
0.5.0 raise an error.

**Cause**: The fix of K543 merges the orders only of a field that is ordered in every input, because `_group_dtypes`
omits the others. Each output then appends the categories as before, and one without the null row stays ordered.

**Tests**: `connectors/dask_null_input_reorders_categories`.
