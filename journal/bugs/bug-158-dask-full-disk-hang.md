# K158: a disk that filled during a Dask shuffle raised no error

Status: fixed

**Found by** the independent, model-run test of the connectors.

**Symptom**: The computation neither ended nor failed.

**Cause**: A running coflow waits for space, and with `finish_late` it does so for an hour after its deadline.

**Fix**: A worker that waits for a bucket asks its daemon for its write error every 2 s. After 5 s of errors the attempt
fails, which frees the bucket's bytes, and the fifth failure is raised.

**Cost**: One status request every 2 s for each waiting task.

**Tests**: `test_disk_that_fills_during_the_transfer_fails_the_computation`. The script is
`tests/reproductions/connectors/dask_full_disk_hang.py`.
