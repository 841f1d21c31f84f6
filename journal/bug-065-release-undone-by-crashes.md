# K65: A release that has returned is never undone. No disk is lost or restored

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** S9, B3: a release that has returned is never undone. No disk is lost or restored. In a cluster of three, a restarted host commits with one witness, but has no watermark until it has read both. An erasure in that time leaves no trace. 1. Host 2 is down, and host 0 restarts. A flow from host 1 to host 0 completes. 2. Host 1 crashes. Host 2 returns 15 s later. The job reads and releases the flow. 3. After retry_period, host 0 restarts and host 1 returns. With --control, host 0 does not restart in step 1.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/release_undone_by_crashes.py`, expected to fail.
