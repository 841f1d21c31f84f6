# K28: Acknowledged flows survive one lost disk, together with crashes of the other hosts

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** B4, S3, S13: acknowledged flows survive one lost disk, together with crashes of the other hosts. In a cluster of three, one witness suffices for an election, so two elections need not intersect. 1. Host 2 is down. Host 0 is paused for 15 s, so host 1 becomes its deputy. Host 0 is then elected again, and gives host 1 a watermark in the new epoch. 2. Host 0 loses its disk, host 1 crashes, and host 2 returns. Host 2 alone elects host 0, in a lower epoch. A new coflow from host 2 to host 0 completes, and its Send succeeds. 3. Host 0 restarts with SIGTERM, and host 1 returns with its disk intact. The only disk loss precedes the coflow. With --control, host 0 is not paused in step 1.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/three_hosts_epoch_regression.py`, expected to fail.
