# K2113: Assigning a Dask transform reorders the rows, so the next shift takes wrong ones

Status: fixed
Severity: wrong answer (regression)

**Found by** the independent, model-run test of the clients, versions and connectors.

**Symptom.** After `read_csv` of four files, `assign(value=groups.ffill())` and then a group-by's `shift` give 81 wrong rows of 120. So does a filter by a `transform` in place of the assignment, and any frame with
unknown divisions, such as the result of `sort_values`. A later `bfill` or `cumsum` is wrong too. 0.7.0 and P2P raise `ValueError` for these files.

**Cause.** With unknown divisions, `AssignAlign` and `FilterAlign` shuffle both operands by their index, although the transform has its input's partitions since the fix of K2020. The frame leaves that shuffle in the order of the labels' hashes.
The fix of K2061 then takes that order for the input's.

**Fix.** A transform, a shift, a fill and a cumulative aggregate of a group-by count as co-aligned with their input, so neither operand is shuffled. That is decided when the query is built, since
Dask later gives each operand its own projection of the input, and their common source no longer shows.

**Tests.** `test_filters_and_assignments_of_transforms_keep_the_rows_and_their_order`. Script: `connectors/dask_assigned_transform_reorders_rows`, also with `--query filter`.
