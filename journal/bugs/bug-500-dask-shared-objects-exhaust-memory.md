# K500: the digest of a Dask partition exhausted a worker's memory if rows shared an object

Status: fixed

Severity: crash

**Found by** the independent, model-run test of the Dask fixes.

**Symptom**: A partition of 2 MB raised `MemoryError` at 3 GB.

**Cause**: The fix of K423 pickled without references, and so wrote a shared object once for each row.

**Fix**: Each large or compound object is hashed once, and its hash stands for it.

**Cost**: An entry for each such object while its segment is hashed.

**Tests**: `test_digest_needs_no_copy_of_a_shared_object_for_each_row`. The script is
`tests/reproductions/connectors/dask_shared_objects_exhaust_memory.py`.
