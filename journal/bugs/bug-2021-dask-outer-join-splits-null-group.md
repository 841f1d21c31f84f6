# K2021: A Dask group-by after an outer join splits the null group

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the Dask fixes, as a lead; a comparison with pandas reproduced it.

**Symptom.** After an outer or right join with `left_on=["a"], right_on=["b"]`, a group-by on `a` with `dropna=False` has one null group for each partition, and `drop_duplicates` keeps as many nulls.
Scalar keys do the same after `optimize`. Dask with P2P has it too.

**Cause.** The join claims that its result is partitioned by `a`, but the rows without a match are null in `a` and lie where `b` has put them.

**Fix.** An operation that keeps null keys ignores such a claim, and shuffles; see [the design](../dask-partitioning.md).

**Tests.** `test_null_keys_of_a_join_form_one_group` in `tests/python/test_dask_chains.py`.
