# K2112: A Dask filter by a transform uses the rows that an earlier filter has removed

Status: fixed
Severity: wrong answer (regression)

**Found by** the independent, model-run test of the clients, versions and connectors.

**Symptom.** With known divisions, `valid = frame[frame.is_valid]` and then `valid[valid.value == valid.groupby("key").value.transform("max")]` return 3 of 7 rows. A filter by a `shift` is wrong too.
0.7.0 and P2P raise `TypeError`.

**Cause.** Dask's `Filter._simplify_up` combines two filters, and evaluates the second predicate on the unfiltered frame, unless it has a reduction. It does not count a `GroupByApply` as one.
The fix of K2020 gave the transform its input's divisions, which removed the error that hid this. A filter by a group-by's `cumsum` has the same defect, also with P2P.

**Fix.** In a query with coflow, a filter moves below another step only if its predicate is row-wise (`_planner.py`).

**Cost.** A filter by an aggregate of its own frame stays where the program has put it.

**Tests.** `test_filters_and_assignments_of_transforms_keep_the_rows_and_their_order`. Script: `connectors/dask_filter_by_transform_ignores_earlier_filter`.
