# K118: All live senders use one DSCP within 200 ms of the last heal, at a round trip of 5 ms

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** B8, S16: all live senders use one DSCP within 200 ms of the last heal, at a round trip of 5 ms. The lead holds 5,000 complete, unreleased coflows. A bulk coflow is demoted while the lead is partitioned from one receiver. The lead is killed, the partition heals, and the lead restarts. Every other host is running. With --control, the lead holds no earlier coflows.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/lead_catch_up_priority_split.py`, expected to fail.
