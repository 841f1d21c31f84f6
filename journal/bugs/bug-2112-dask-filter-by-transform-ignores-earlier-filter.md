# K2112: A Dask filter by a transform uses the rows that an earlier filter has removed

Status: open
Severity: wrong answer (regression)

**Found by** the independent, model-run test of the clients, versions and connectors.

**Symptom.** With known divisions, `valid = frame[frame.is_valid]` and then `valid[valid.value == valid.groupby("key").value.transform("max")]` return 3 of 7 rows. A filter by a `shift` is wrong too.
0.7.0 and P2P raise `TypeError`.

**Cause.** Dask's `Filter._simplify_up` combines two filters, and evaluates the second predicate on the unfiltered frame, unless it has a reduction. It does not count a `GroupByApply` as one.
The fix of K2020 gave the transform its input's divisions, which removed the error that hid this. A filter by a group-by's `cumsum` has the same defect, also with P2P.

**Tests.** Script: `connectors/dask_filter_by_transform_ignores_earlier_filter`.
