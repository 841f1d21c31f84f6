# K500: A Dask input whose rows share large objects exhausts the workers' memory

Status: open

Severity: crash

**Found by** the independent, model-run test of the fixes to Dask, the clients and the commands.

**Symptom**: With no fault, 40,000 rows refer to four `bytes` objects of 400 KB, as after a join with a small table. An
input partition takes 2 MB. The split allocates memory until it gets `MemoryError` under a limit of 3 GB; it needs 8 GB
for each partition, divided by the bucket count. 0.5.0 shuffles the same frame in 3 s with a peak of 187 MiB. It breaks
D1: "Columns may have any dtype that can be pickled".

**Cause**: The fix of K423. `_digest._serialize` sets `pickler.fast`, so it writes an object once for each reference to
it, and collects the whole segment in one `BytesIO`. Time and memory grow with the rows times the object's size, and
exponentially with the depth of nested shared objects.

**Tests**: `connectors/dask_shared_objects_exhaust_memory`.
