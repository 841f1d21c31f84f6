# K560: A power loss soon after a restore empties the restored files, although all gauges were 0

Status: open

Severity: lost data

**Found by** the independent, model-run test of operations.

**Symptom**: The receiver and then the sender are restored from current backups with `cp -a`, as
`docs/operations.md` says: stop, restore, start, and wait until the three gauges are 0 on every host. The cluster then
loses power before the kernel has written the files back, which takes about 30 s. On both hosts every blob, every sealed
segment and `identity` have 0 bytes. Neither daemon starts, and with empty directories `Read` fails with `data_loss`.
One restore, a power loss and the loss of the other disk have the same result. This breaks B4, S3, O5 and O15. It
applies to any copy of a data directory, such as a move to a larger disk.

**Cause**: A starting daemon takes the files that it finds for durable. Recovery syncs only the active segment and the
directory (`src/store/log_recovery.cc`), and the host then confirms its flows, copies and replicas as synced. The
procedure names no `sync`. One `syncfs` of the data directory before the recovery would cover it.

**Tests**: `operations/power_loss_after_restore_loses_flows`, also with `--single-restore`, and with
`--flow-size 200000 --coflow-count 20` for flows in the log.
