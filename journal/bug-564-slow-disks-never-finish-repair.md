# K564: On slow disks, the rebuild of a large flow never ends

Status: open

Severity: lost data

**Found by** the independent, model-run test of operations.

**Symptom**: A blkio cgroup limits each disk to 3 MB/s, and the sender of a complete flow of 160 MB is lost. The rebuild needs 53 s.
After 100 s the receiver has sent over 700 MB, and no host has a copy, so the loss of its disk then loses the flow, in 3 of 3 runs. 0.5.0
rebuilds it with one transfer, so this is a regression. A flow of 80 MB sometimes arrives after several attempts; at 5 MB/s it was sent
four times and left three copies. Slow disks are in the fault model; this breaks S3, S4 and B4.

**Cause**: `CopySender::CheckDestination` takes 7.5 s without a higher grant for a stall. A destination grants nothing while its 32 MiB
of buffers wait for a sync of 28 MiB, nor during the last writes and their sync. Each destination is therefore abandoned and drops its
partial blob, and the next starts at offset 0 with the same timeout. K562 has the same timeout as its cause.

**Tests**: `operations/slow_disks_never_finish_repair`.
