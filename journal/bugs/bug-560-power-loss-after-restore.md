# K560: A power loss soon after a restore empties the restored files, although all gauges were 0

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of operations.

**Symptom.** Two hosts are restored with `cp -a`, one after the other, and the cluster loses power within about 30 s.
Every blob, every sealed segment and `identity` then have 0 bytes, and acknowledged flows are lost (B4, S3).

**Cause.** A starting daemon took the files that it found for durable. It synced only the active segment and the
directory.

**Fix.** A start syncs every file, and the ancestors of the directory. With more than 256 files it calls `syncfs`
instead.

**Cost.** A start waits for those syncs.

**Tests.** `CopiedDirectoryTest`. Script: `operations/power_loss_after_restore_loses_flows`.
