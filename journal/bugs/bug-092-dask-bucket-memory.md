# K92: empty inputs exhausted the memory of Dask's workers

Status: fixed

**Found by** the independent, model-run test of the connectors.

**Symptom**: Workers were killed for their memory use, or paused for good.

**Cause**: A small first input selects one bucket for each worker, which was read whole. After the fix of K157 it was
read in parts, but every page that a `FlowReader` had touched stayed in the worker's resident set, by which Dask judges
it.

**Fix**: A `Read` and a `FlowReader` unmap the pages of a file once they have copied them. A bucket then needs the same
memory whatever its size, so the choice of the bucket count affects only the balance, and is unchanged.

**Cost**: One `madvise` for each 512 KiB and each `ReadBytes`, and a page fault when bytes are read again; not measured.

**Tests**: `test_readers_keep_no_pages_of_a_flow_resident`. The script is
`tests/reproductions/connectors/dask_bucket_memory.py`.
