# K121: An unfinished flow resumes after its receiver restarts

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** B9, S17: an unfinished flow resumes after its receiver restarts. The receiver's daemon restarts while its network is down for 3 s, as after a reboot in which the switch port comes up after the daemon. The flow needs about 2 s, and 26 s remain after the heal. The trials end at the first stall. With --control, the daemon restarts after the network has returned.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/receiver_restart_in_partition.py`, expected to fail.
