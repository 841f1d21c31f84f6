# K42: Each restart of the host with the last copy restarts host_loss_timeout

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/retention`.

**Symptom.** S3, S4, B4: each restart of the host with the last copy restarts host_loss_timeout. Five hosts with default settings. Host 4 sends three small flows to host 0. At 0 s, one of the two is lost (--lost-role). At 24 s and 48 s, the other is restarted with SIGTERM and its disk intact. At 70 s it loses its disk. Both hosts then run with new disks, and host 0 reads the flows. By S4, the rebuild ends at most 32 s after the first loss. With --control, the restarts are left out.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/retention/restart_postpones_repair.py`, expected to fail.
