# K2023: A Dask group-by's persisted apply is misaligned with its input

Status: fixed
Severity: wrong answer

**Found by** a comparison with pandas during the fix of K2062.

**Symptom.** With unknown divisions, `frame.value - groups.apply(function).persist()` has 108 rows instead of 60. An `optimize`, or a step that is not blockwise, between the `apply` and the arithmetic probably does the same.

**Cause.** That of K2062. Its fix moves the rows when the combination is lowered, and a persisted frame no longer shows that it comes from an `apply`.

**Fix.** A frame records which applies have placed its rows, also through `persist` and `optimize`. Operands whose records differ are shuffled by label; see [the design](../dask-partitioning.md).

**Cost.** Those two shuffles. If the labels of the `apply` repeat, the combination raises `ValueError`, since their original order is gone.

**Tests.** `test_apply_is_aligned_with_its_input_after_another_step`, `test_persisted_apply_with_repeated_labels_combines_only_with_its_own_rows`.
