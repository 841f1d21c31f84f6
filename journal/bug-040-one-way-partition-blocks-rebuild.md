# K40: A rebuild waits forever for a new holder that can send but not receive

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/field`.

**Symptom.** S3, S4, B4: a rebuild waits forever for a new holder that can send but not receive. Host 1 sends 200 flows to host 0 and is then lost. Datagrams to host 5 are dropped, while a job on host 5 keeps starting gathers, so its datagrams still reach host 0. Five other hosts are healthy, so the copies must be rebuilt within host_loss_timeout (30 s) plus 2 s. After 75 s host 0 loses its disk, and the partition ends. The control drops the datagrams from host 5 too.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/field/one_way_partition_blocks_rebuild.py`, expected to fail.
