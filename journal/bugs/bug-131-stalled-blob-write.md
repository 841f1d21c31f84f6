# K131: A stalled blob write was never detected

Status: fixed

**Found by** the independent, model-run test of field failures
(`tests/reproductions/field/stalled_disk_of_uninvolved_host.py`).

**Symptom** A host with a frozen file system accepted second copies and never stored them, so a coflow missed
after 60 s.

**Cause** Only writes to the log were timed.

**Fix** The executor times the blob lane too. After 10 s the disk [counts as
failed](bug-030-failed-holder-disk.md), and the host refuses the copies. The script's coflow completed in 10.9
s.

**Cost** A write counts as failed after 10 s instead of 30 s. A coflow with a shorter timeout can still miss
in the first 10 s of a stall.

**Tests** `StalledExecutorTest` and `DiskFailureTest.StalledBlobWriteIsAFailure`.
