# K2114: In Dask, a column of a frame minus its transform has only nulls

Status: open
Severity: wrong answer (regression)

**Found by** the independent, model-run test of the clients, versions and connectors.

**Symptom.** `(frame[columns] - frame.groupby("key")[columns].transform("mean")).price` is a frame of 120 by 122 nulls instead of a series of 120 values. A list of one column is wrong too.
With known divisions, 0.7.0 and P2P raise `TypeError`. With unknown divisions, P2P is wrong too.

**Cause.** Dask pushes a projection only into the left operand of `OpAlignPartitions`, which then subtracts a frame from a series. The fix of K2020 removed the error that hid this.

**Tests.** Script: `connectors/dask_column_of_difference_keeps_other_columns`.
