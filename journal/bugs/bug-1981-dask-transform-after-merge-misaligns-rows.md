# K1981: A group-by transform of a merged frame no longer aligns with that frame

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for the connectors.

**Symptom.** D1, without a fault. After `merged = left.merge(right, on=keys)` with two keys, `merged.amount - merged.groupby(keys).amount.transform("sum")`
silently returned 270 rows for pandas' 200. `merged.assign(total=...)` of that transform raises "cannot reindex on an axis with duplicate labels", and a filter by it raises too.
So do these queries after `shuffle(keys)`, `drop_duplicates(keys)` and an aggregate with `split_out`. 0.7.0 and P2P return the rows of pandas.

**Cause.** With the first fix of K1831, `needs_apply_shuffle` in `_partitioning.py` ignores the input's partitioning. `GroupByApply._lower` then shuffles by its first key only, which moves rows to
other partitions than those of the merge. Dask combines the two frames by their index, whose labels repeat in every partition of a merge. With one key the second shuffle moves no row.

**Fix.** A group-by keeps the partitions of an input that is partitioned by its key. See [the decision](../dask-partitioning.md).

**Tests.** `test_transform_is_aligned_with_its_partitioned_input`. Script: `connectors/dask_transform_after_merge_misaligns_rows`.
