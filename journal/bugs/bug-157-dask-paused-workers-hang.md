# K157: a large Dask shuffle paused the workers for good

Status: fixed

**Found by** the independent, model-run test of the connectors.

**Symptom**: A shuffle larger than memory never finished.

**Cause**: Partly read buckets stayed in memory that Dask cannot spill.

**Fix**: A bucket above 8 MiB is regrouped by output in a file, and the pages of its flows are unmapped as they are read
(K92).

**Cost**: One more write and read of its rows; not measured.

**Tests**: `test_spilled_bucket_has_the_rows_and_the_order_of_p2p` checks the rows, and
`test_readers_keep_no_pages_of_a_flow_resident` the pages. Only the script checks a worker's whole memory. The script is
`tests/reproductions/connectors/dask_paused_workers_hang.py`.

At a load average above 100 on 32 CPUs, that script held in 2 of 4 runs. The other two, and its control, reached its limit
of 90 s with both workers running below 250 MiB. It was not run on an idle machine after the fix of K92.
