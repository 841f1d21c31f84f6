# K2119: A Dask transform fails after `read_parquet`, `repartition` and `set_index`

Status: fixed
Severity: failed queries (regression)

**Found by** the independent, model-run test of the clients, versions and connectors.

**Symptom.** `read_parquet` of eight files, `repartition(npartitions=6)`, `set_index` and a group-by's `transform` raise an empty `AssertionError` in the optimizer. 0.7.0 and P2P give the rows of pandas.

**Cause.** `_has_duplicated_shuffle` lowers the query without simplifying it, probably because the transform's second shuffle has the same `original_partitioning_index` as that of `set_index`. That lowering fixes the repartition as one from eight partitions to six.
The computation of the quantiles then selects one column, for which Dask fuses the files into fewer than six partitions, and `RepartitionToFewer` fails.

**Fix.** The shuffle that returns the rows has a key name of its own.

**Tests.** `test_transform_of_repartitioned_parquet_files_can_be_planned`. Script: `connectors/dask_transform_of_repartitioned_parquet_fails`.
