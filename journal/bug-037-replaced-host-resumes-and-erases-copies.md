# K37: A replaced host that resumes for 5 s erases the second copies of its replacement

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O5, S3, B4: a replaced host that resumes for 5 s erases the second copies of its replacement. Host 0 is paused, and is replaced by a daemon with the same id, another address and an empty disk. The replacement receives flows. The first daemon resumes, and the operator stops it after 5 s. When the repair gauges are 0 on every host, the replacement loses its disk. With --control, the first daemon is killed while it is paused.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/replaced_host_resumes_and_erases_copies.py`, expected to fail.
