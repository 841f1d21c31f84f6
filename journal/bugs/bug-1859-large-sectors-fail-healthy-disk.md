# K1859: A healthy disk with 16 KiB sectors is reported as overwritten

Status: open
Severity: other

**Found by** the independent, model-run test of field conditions.

**Symptom** The daemon calls its new log damaged.

**Cause** Direct reads assume an alignment of 4,096 bytes.

**What remains** Take the alignment from the file system. No fix has been tried.

**Tests** `tests/reproductions/field/large_sectors_fail_healthy_disk.py`, which is expected to fail.
