# K2116: Assigning a Dask apply reorders the rows, so the next shift takes wrong ones

Status: fixed
Severity: wrong answer (regression)

**Found by** the independent, model-run test of the clients, versions and connectors, after the fix of K2113.

**Symptom.** With a sorted, unique index, `assign(value=groups.apply(lambda rows: rows.ffill()))` and then a group-by's `shift` give 85 wrong rows of 120. 0.7.0 and P2P give those of pandas.
With unknown divisions, so does assigning a persisted `ffill`, or a transform of an optimized frame that already has one.

**Cause.** Those operands are not co-aligned, so `AssignAlign` still shuffles the frame by label. Dask's shift restored the order by sorting the labels, which the fix of K2061 removed.

**Fix.** After an `assign`, a filter, `fillna`, `mask` or `where` that shuffles by label, the rows return to their partitions and order. Sorting a shift by label again would be right only for a sorted index.

**Cost.** Two more shuffles for such a step, one of them of a single column.

**Tests.** `test_frame_keeps_its_order_when_another_is_aligned_with_it_by_label`. Script: `connectors/dask_assigned_apply_reorders_rows`.
