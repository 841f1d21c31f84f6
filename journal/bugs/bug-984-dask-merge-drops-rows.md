# K984: A Dask merge drops rows if its key is a category of integers, or if it follows a broadcast join

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the clients.

**Symptom.** D1, without a fault. Such merges returned 280 and 36 of 1,000 rows, and a join on an index with two levels raised `TypeError`.
A merge after `repartition`, or on the column label 0, dropped rows too.

**Cause.** Dask has a separate plan of a merge for P2P. Its plan for other methods hashes a key by the dtype of the meta, where unknown
categories look like strings, and omits the shuffle of a side that it wrongly takes for partitioned.

**Fix.** A merge is planned as for P2P, and each side of that hash join is shuffled. A key is hashed as a number if its meta or its values
are numeric, and an index by the levels that pandas joins on.

**Cost.** A side that really was partitioned by the key is shuffled again, as with `shuffle_method="p2p"`.

**Tests.** `test_merge_has_the_rows_of_pandas`, seven of whose eight cases fail without the fix. Scripts: `connectors/dask_merge_on_index_level_loses_rows`,
`connectors/dask_merge_on_integer_category_loses_rows`, `connectors/dask_merge_after_broadcast_loses_rows` and
`connectors/dask_join_of_two_key_aggregates_fails`.
