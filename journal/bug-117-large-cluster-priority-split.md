# K117: All live senders use one DSCP within 200 ms of a restart of the lead

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** B8, S16: all live senders use one DSCP within 200 ms of a restart of the lead. In a cluster of 300, the lead of a query with a 1 s timeout is killed and restarts at once. There is no other fault. One sender is the next host by id; the other sender and the two receivers are among the last. With --control, all are among the first hosts. The daemons need about 2.5 GB of memory.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/large_cluster_priority_split.py`, expected to fail.
