# K2117: After `set_index`, a Dask transform has false divisions, so a join loses rows

Status: fixed
Severity: wrong answer (regression)

**Found by** the independent, model-run test of the clients, versions and connectors, after the fix of K2114.

**Symptom.** After `merge(...).set_index("time")`, an inner join of a group-by's `transform` or `shift` on the index has 1,913 of 2,000 rows. Assigning it to its input raises `AssertionError`, "Mismatched divisions".
A `shuffle` or `drop_duplicates` before the `set_index` has the same effect. 0.7.0 and P2P return every row, and so does the join without the transform.

**Cause.** Dask samples the quantiles of `set_index` again once its input has been lowered, and gets other divisions. `RestoreDivisions`, from the fix of K2020, keeps those from before the lowering, while the rows return to the new partitions.

**Fix.** The transform takes the divisions of its completely lowered input. Making that input a dependency would add a path for each transform of a chain, and Dask visits every path.

**Tests.** `test_transform_has_the_divisions_that_set_index_finally_chooses`. Script: `connectors/dask_transform_after_set_index_loses_rows`, also with `--query assign`.
