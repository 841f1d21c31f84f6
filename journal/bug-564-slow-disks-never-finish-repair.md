# K564: On slow disks, the rebuild of a large flow never ends

Status: open

Severity: lost data

**Found by** the independent, model-run test of operations.

**Symptom**: A blkio cgroup limits each disk to 3.5 MB/s, and the sender of a complete flow of 80 MB is lost. The rebuild needs 23 s.
After 100 s the receiver has sent 758 MB, and no host has a copy, so the loss of its disk then loses the flow. 0.5.0 rebuilds it
with one transfer, so this is a regression. At 5 MB/s the flow is sent four times and leaves three copies. Slow disks are in the fault
model; this breaks S3, S4 and B4.

**Cause**: `CopySender::CheckDestination` takes 7.5 s without a higher grant for a stall. A destination grants nothing while its 32 MiB
of buffers wait for a sync of 28 MiB, nor during the last writes and their sync. Each destination is therefore abandoned and drops its
partial blob, and the next starts at offset 0 with the same timeout. K562 has the same timeout as its cause.

**Tests**: `operations/slow_disks_never_finish_repair`.
