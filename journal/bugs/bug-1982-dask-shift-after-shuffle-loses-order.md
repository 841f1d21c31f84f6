# K1982: A group-by's `shift` after a sort and a shuffle ignores the sorted order

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for the connectors.

**Symptom.** D1, without a fault. `events.sort_values("time").shuffle(["user"]).groupby(["user"]).time.shift()` silently differed from pandas in 183 of 200 rows.
0.7.0 and P2P return the rows of pandas.

**Cause.** With the first fix of K1831, `needs_apply_shuffle` in `_partitioning.py` makes the group-by shuffle again, although its input is partitioned by its key.
After a shuffle of its own, Dask's `_groupby_slice_shift` calls `sort_index`, which replaces the input's order. K1981 has the same origin.

**Fix.** A group-by keeps the partitions of an input that is partitioned by its key. See [the decision](../dask-partitioning.md).

**Tests.** `test_shift_after_shuffle_has_the_sorted_order`. Script: `connectors/dask_shift_after_shuffle_loses_order`.
