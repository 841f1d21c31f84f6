# K1912: After `import coflow.dask`, a merge of an optimized frame raises AttributeError, even with P2P

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** D1, without a fault. `sales.merge(products, on="product").optimize().merge(products, on="product")` raises `AttributeError`, although it uses only
P2P. So does a merge after `shuffle("product").optimize()`, with either method. Without `optimize`, the method "coflow" raises it for a `leftsemi` join with
`broadcast=True` whose smaller, left side is a shuffle. The first two work with 0.6.0, and without the import.

**Cause.** `is_partitioned` in `python/coflow/dask/_merge.py` reads `shuffle_method` of every `Merge` and `method` of every `ShuffleBase` in the input. The
lowered nodes `HashJoinP2P`, `P2PShuffle` and `CoflowShuffle` have no such parameter.

**Fix.** The search reads a method only from a node that has one.

**Tests.** `test_random_chain_has_the_rows_of_pandas` and `test_query_has_the_rows_of_pandas`. Script: `connectors/dask_import_fails_merge_of_optimized_frame`.
