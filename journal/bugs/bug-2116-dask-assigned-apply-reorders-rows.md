# K2116: Assigning a Dask apply reorders the rows, so the next shift takes wrong ones

Status: open
Severity: wrong answer (regression)

**Found by** the independent, model-run test of the clients, versions and connectors, after the fix of K2113.

**Symptom.** With a sorted, unique index, `assign(value=groups.apply(lambda rows: rows.ffill()))` and then a group-by's `shift` give 85 wrong rows of 120. 0.7.0 and P2P give those of pandas.
With unknown divisions, so does assigning a persisted `ffill`, or a transform of an optimized frame that already has one.

**Cause.** Those operands are not co-aligned, so `AssignAlign` still shuffles the frame by label. Dask's shift restored the order by sorting the labels, which the fix of K2061 removed.

**Tests.** Script: `connectors/dask_assigned_apply_reorders_rows`.
