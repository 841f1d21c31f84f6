# K1859: A healthy disk with 16 KiB sectors is reported as overwritten

Status: fixed
Severity: other

**Found by** the independent, model-run test of field conditions.

**Symptom** The daemon calls its new log damaged.

**Cause** Direct reads assume an alignment of 4,096 bytes.

**Fix** Direct reads take their alignment from `STATX_DIOALIGN`.

**Tests** Script: `field/large_sectors_fail_healthy_disk`. It needs root, a loop device and Linux 6.15, so CI has no test.
