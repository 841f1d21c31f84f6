# K552: The digest of a Dask column of dictionaries got a worker killed for its memory

Status: fixed

Severity: crash

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: A worker with 3 GB exceeded its limit on a partition of 410 MB, which had 130,000 dictionaries of 100
fields.

**Cause**: Since the fix of K500, the digest cached every object, including the temporary pair of each item of a
dictionary.

**Fix**: It caches only objects that serialize to 1 KiB or more, and serializes a dictionary or a set as one sorted
list.

**Cost**: A smaller object that rows share is hashed for each row.

**Tests**: `test_digest_needs_less_memory_than_its_records`. The script is
`tests/reproductions/connectors/dask_digest_of_records_exhausts_memory.py`.
