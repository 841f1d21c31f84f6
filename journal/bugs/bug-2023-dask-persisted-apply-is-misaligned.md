# K2023: A Dask group-by's persisted apply is misaligned with its input

Status: open
Severity: wrong answer

**Found by** a comparison with pandas during the fix of K2062.

**Symptom.** With unknown divisions, `frame.value - groups.apply(function).persist()` has 108 rows instead of 60. An `optimize`, or a step that is not blockwise, between the `apply` and the arithmetic probably does the same.

**Cause.** That of K2062. Its fix moves the rows when the combination is lowered, and a persisted frame no longer shows that it comes from an `apply`.

**Options.** Neither is built; see [the design](../dask-partitioning.md). Returning the rows of every `apply` undoes a function that sorts its group. Aligning all arithmetic by a shuffle on the labels
changes queries whose partitions already match.

**Tests.** `test_persisted_apply_is_aligned_with_its_input` in `tests/python/test_dask_chains.py`, which is expected to fail.
