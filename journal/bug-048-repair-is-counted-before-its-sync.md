# K48: `unrepaired_flows` must count a flow until two hosts have synced it

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/store`.

**Symptom.** O5, S3: `unrepaired_flows` must count a flow until two hosts have synced it. Host 0 loses its disk, and returns with an empty one that has only 600 KiB free. It fetches a flow of 1 MiB back from host 1, and cannot write it. If the three gauges of O5 are then 0 on every host, the operator goes on: host 1 is replaced too, and host 0 restarts. --control leaves space on the disk.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/store/repair_is_counted_before_its_sync.py`, expected to fail.
