# K1911: A Dask broadcast join on the name of an index has wrong divisions, so later steps lose rows

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** D1 and D2, without a fault. `sales.merge(products, on="product", how="left").repartition(npartitions=40)` returns 20 of 400 rows, if "product"
names the index of the products, as after `set_index` or a group-by. The sales have 20 partitions with known divisions, and the products 2. The
mirrored right join, and a later `join` on the index, lose the same rows. P2P and 0.6.0 return all 400.

**Cause.** `_avoid_hashed_broadcast` in `python/coflow/dask/_merge.py` lowers the join to a `BlockwiseMerge` with a side of one partition. If that side's key
names its index, `BlockwiseMerge._divisions` returns the other side's divisions. But pandas gives each merged partition a new index from 0, so a step that
slices by the divisions drops the rows outside them. Dask's `BroadcastJoin` reports unknown divisions.

**Fix.** Each merge of the method has unknown divisions unless pandas keeps the index that they describe. That also covers a side that has one
partition from the start, an inner broadcast join of an index with a column, and a join whose unmatched rows get a null index, for which Dask's own divisions are wrong.

**Tests.** `test_random_chain_has_the_rows_of_pandas` and `test_query_has_the_rows_of_pandas`. Script: `connectors/dask_broadcast_on_index_loses_rows`.
