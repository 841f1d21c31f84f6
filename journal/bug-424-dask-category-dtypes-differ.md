# K424: Dask: integer categories with a null in one file raise `TypeError`

Status: open
Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** D1: after `read_parquet(...).astype({"store_id": "category"})`, a partition with a null has categories of
floats, and the others of integers. P2P returns the rows; coflow raises `dtype of categories must be the same`. Ordered
categoricals whose categories differ between partitions also fail only with coflow.

**Cause.** `_adopt_category_dtypes`, the fix of K160, handles only empty lists of categories. `join_segments` passes the
others to `union_categoricals`.

**Tests.** `connectors/dask_category_dtypes_differ`, expected to fail.
