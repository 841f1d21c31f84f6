# K154: A released coflow keeps its manifest, in memory and on four disks, until its deadline

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/stress`.

**Symptom.** A released coflow keeps its manifest, in memory and on four disks, until its deadline. A job runs 8 coflows of 200,000 flows with a 24 h timeout, one at a time, and releases each. No quota counts what remains. The script looks 70 s after the last release, which is beyond retry_period, and restarts the receiver so that free heap pages do not count. The control has a timeout of 15 s, and looks 70 s after the last deadline.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/stress/released_coflows_hold_memory.py`, expected to fail.
