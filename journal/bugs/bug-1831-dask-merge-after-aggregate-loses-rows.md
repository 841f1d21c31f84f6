# K1831: A merge after a coflow group-by loses rows

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the connectors.

**Symptom.** D1 and D8, without a fault. `groupby("day").sum(split_out=4, shuffle_method="coflow")`, merged on its datetime key by another method, returned 3 of 40 rows.
So did `median` and `drop_duplicates`. 0.6.0 returned all.

**Cause.** The merge looked only for merges and shuffles by coflow in its input. A reduction that is not yet lowered also claims a partitioning, so Dask kept that
side, partitioned by coflow's hash, and shuffled the other by its own.

**Fix.** No merge of a query that uses coflow trusts such a claim. See [the decision](../dask-partitioning.md), which has the cost.

**Tests.** `test_random_chain_has_the_rows_of_pandas` and `test_query_has_the_rows_of_pandas`. Script: `connectors/dask_merge_after_aggregate_loses_rows`.
