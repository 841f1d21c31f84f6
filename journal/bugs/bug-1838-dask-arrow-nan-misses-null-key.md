# K1838: A Dask merge loses the rows whose Arrow key is NaN

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the connectors.

**Symptom.** D8, without a fault. pandas matches a NaN of `double[pyarrow]` with an NA of `Float64`, and coflow omitted the row.

**Cause.** `isna` is false for a NaN of Arrow, so its bits were hashed.

**Fix.** Every NaN gets the hash of nulls.

**Tests.** `test_nan_of_arrow_reaches_the_partition_of_nulls`. Script: `connectors/dask_arrow_nan_misses_null_key`.
