# K842: A disk that stayed stalled kept a Dask shuffle waiting long after its `timeout`

Status: fixed
Severity: other

**Found by** a lead of the independent, model-run tests.

**Symptom.** A shuffle with a `timeout` of 3 s still waited after 120 s (D6).

**Cause.** Since K505 a stall never ended the wait for a bucket, and a `finish_late` coflow lasts an hour longer.

**Fix.** After `timeout`, a stalled disk counts as a full one.

**Cost.** None.

**Tests.** `test_disk_that_stays_stalled_fails_the_computation_after_its_timeout`, which mocks the stall and fails
without the fix. Script: `connectors/dask_stalled_disk_hangs_shuffle`.
