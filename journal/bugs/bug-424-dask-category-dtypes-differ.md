# K424: Dask inputs whose categories had different dtypes raised `TypeError`

Status: fixed

Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: A category column of integers with a null in one Parquet file failed, as did ordered categories that
differed.

**Cause**: The fix of K160 handled only empty lists of categories.

**Fix**: The parts of an output get the union of their categories, in columns and in the index. It holds objects if a
float would round an integer.

**Cost**: None.

**Tests**: `test_inputs_with_different_categories_are_combined`. The script is
`tests/reproductions/connectors/dask_category_dtypes_differ.py`.
