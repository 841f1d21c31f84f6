# K120: All live senders use one DSCP within 200 ms of the last heal

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** B8, B12, S16: all live senders use one DSCP within 200 ms of the last heal. A pending bulk coflow has three receivers, of which one has not been sent anything yet. Its lead restarts while it is partitioned from one receiver, and resumes the coflow as demoted. The script captures the DSCP of payload datagrams after the partition heals. With --control, the lead restarts after the heal.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/lead_restart_priority_split.py`, expected to fail.
