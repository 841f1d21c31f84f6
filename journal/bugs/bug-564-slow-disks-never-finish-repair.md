# K564: On slow disks, the rebuild of a large flow never ends

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of operations.

**Symptom.** With disks of 3.5 MB/s, the receiver of a flow of 80 MB had sent 758 MB after 100 s, and no host had a
copy (S3, S4). Release 0.5.0 needs one transfer.

**Cause.** The source takes 7.5 s without a higher grant for a stall. A destination grants nothing during a sync of 28
MiB, nor while it writes its last 32 MiB. Each one was abandoned, and the next started at offset 0 with the same
timeout.

**Fix.** A destination syncs every 4 MiB, which also keeps it within the store's own timeout of a write. The source
doubles its timeout each time that it abandons a responding destination after some progress.

**Cost.** More syncs for such copies. Below about 4.5 MB/s, the first attempt is still abandoned.

**Tests.** `SlowDiskRepairTest`. Script: `operations/slow_disks_never_finish_repair`.
