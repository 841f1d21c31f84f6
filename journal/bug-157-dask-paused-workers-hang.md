# K157: A large shuffle pauses the workers for good

Status: partly fixed

**Found by** the independent, model-run test of the connectors.

**Symptom.** A large shuffle pauses the workers for good, in `tests/reproductions/connectors/dask_paused_workers_hang.py`.

**Cause.** Partly read buckets stayed in memory that Dask cannot spill.

**Fix.** A bucket above 8 MiB is regrouped by output in a file. The bucket being read still counts in the worker's memory (K92).

**Cost.** One more write and read of its rows; not measured.

**Tests.** `test_spilled_bucket_has_the_rows_and_the_order_of_p2p` checks the rows; only the script checks the memory.
