# K2114: In Dask, a column of a frame minus its transform has only nulls

Status: fixed
Severity: wrong answer (regression)

**Found by** the independent, model-run test of the clients, versions and connectors.

**Symptom.** `(frame[columns] - frame.groupby("key")[columns].transform("mean")).price` is a frame of 120 by 122 nulls instead of a series of 120 values. A list of one column is wrong too.
With known divisions, 0.7.0 and P2P raise `TypeError`. With unknown divisions, P2P is wrong too.

**Cause.** Dask pushes a projection only into the left operand of `OpAlignPartitions`, which then subtracts a frame from a series. The fix of K2020 removed the error that hid this.

**Fix.** In a query with coflow, a projection stays above a combination of two frames, also in `fillna`, `mask` and `where`.

**Tests.** `test_column_of_a_frame_that_is_combined_with_its_transform`. Script: `connectors/dask_column_of_difference_keeps_other_columns`.
