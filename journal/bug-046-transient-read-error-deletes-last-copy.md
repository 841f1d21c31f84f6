# K46: One transient read error during a repair must not delete the last, intact copy

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/store`.

**Symptom.** S3: one transient read error during a repair must not delete the last, intact copy. The receiver loses its disk. While it fetches a blob back, the holder's first read of that blob in each thread fails with EIO (injected by strace); the bytes on the disk are intact. The promise holds if a Read returns the flow once reads succeed again. --control injects no error.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/store/transient_read_error_deletes_last_copy.py`, expected to fail.
