# K505: A disk that stalls for 40 s fails a Dask shuffle that has 600 s

Status: open

Severity: other

**Found by** the independent, model-run test of the fixes to Dask, the clients and the commands.

**Symptom**: The file system of one of three daemons is frozen for 40 s. It has space, and no write fails. After 27 s the
computation raises `ResourceExhaustedError: a write has not finished after 10 s: the disk is stalled`. 0.5.0 delivers
all rows as soon as the disk resumes, also after 80 s. By D4 a shuffle has its `timeout` and then continues, and
docs/dask.md#failures lists only a full quota or disk and a daemon that stays down as reasons for an error.

**Cause**: The daemon now takes a stall of 10 s for a disk failure, and answers with `kResourceExhausted` at once. The
five attempts of `_retry_transfer` have only 7.6 s of delay between them, so they end long before the deadline. By its
code, `DaemonMonitor` also takes the `write_error` of a stall of 2 s for a full disk, and ends an attempt 5 s later.

**Tests**: `connectors/dask_stalled_disk_fails_shuffle`.
