# K1910: A Dask group-by after a left join returns each group once for each partition

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** D1 and D2, without a fault. `sales.merge(products.merge(categories, on="category"), on="product", how="left")`, followed by
`groupby("category").agg({"amount": "sum"})`, returns 100 partial sums in place of 5 groups. The sales have 20 partitions and the products 2, so Dask
chooses a broadcast join. A median, `split_out` and a second key give the same. P2P and 0.6.0 return the 5 groups.

**Cause.** `_avoid_hashed_broadcast` in `python/coflow/dask/_merge.py` lowers the join to a `BlockwiseMerge`. Unlike a `BroadcastJoin`, that node claims
the partitioning of both inputs (`unique_partition_mapping_columns_from_shuffle`), here the broadcast side's by "category". `agg` is lowered one pass
later than the merge, sees that claim, and aggregates each partition alone.

The `BlockwiseMerge` of a shuffled join makes a false claim too. With `right_index=True` it claims the name of that index, which can be a column of the left
side. That gave 28 groups in place of 7, but only after `optimize(fuse=False)`.

**Fix.** A merge claims nothing for a broadcast side, nor for a label that names a column of the other side. See [the decision](../dask-partitioning.md), which has the cost.

**Tests.** `test_random_chain_has_the_rows_of_pandas` and `test_query_has_the_rows_of_pandas`. Script: `connectors/dask_aggregate_after_broadcast_repeats_groups`.
