# K160: An empty category column raises `TypeError`

Status: fixed

**Found by** the independent, model-run test of the connectors.

**Symptom.** An empty category column raises `TypeError`, in `tests/reproductions/connectors/dask_csv_category_error.py`.

**Cause.** Empty categories have another dtype, and pandas unites only equal ones.

**Fix.** They take the dtype of the other inputs. Likewise, an empty output takes the dtypes of the first input with rows.

**Cost.** None.

**Tests.** `test_category_column_without_values_in_one_input`, which fails without the fix.
