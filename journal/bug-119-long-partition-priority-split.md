# K119: All live senders use one DSCP within 200 ms of a heal, after an outage of any length

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** B8, S16: all live senders use one DSCP within 200 ms of a heal, after an outage of any length. An admitted bulk coflow with finish_late misses its deadline while its lead is partitioned from four of its five receivers. The partition heals 70 s after the deadline, which exceeds retry_period. The script captures the DSCP of payload datagrams. With --control, it heals 20 s after the deadline.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/long_partition_priority_split.py`, expected to fail.
