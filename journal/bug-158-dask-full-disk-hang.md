# K158: If a receiver's disk is full, a shuffle must raise an error after five attempts

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/connectors`.

**Symptom.** D6: if a receiver's disk is full, a shuffle must raise an error after five attempts. The data directory of host 1 is a file system of 40 MB, and its worker is to receive about 100 MB. The shuffle's timeout is 5 s, so five attempts that each last until the deadline take 33 s. The control's file system has 400 MB.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/connectors/dask_full_disk_hang.py`, expected to fail.
