# K552: The digest of a Dask column of dictionaries gets a worker killed for its memory

Status: open

Severity: crash

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: With no fault, a partition of 410 MB, which has 130,000 dictionaries of 100 fields, is shuffled by a key
that its rows share. A worker with 3 GB exceeds its limit after 60 s, and its nanny kills it. Release 0.5.0 finishes the
shuffle in 12 s. This breaks D1.

**Cause**: Since the fix of K500, `_ValueHasher` keeps an entry for every object that it has hashed, including the
temporary pair of each item of a dictionary. For 20,000 such rows in 63 MB, the digest took 522 MB and 10.7 s, and the
pickle 0.06 s.

**Tests**: `connectors/dask_digest_of_records_exhausts_memory`.
