# K310: After one power loss of the cluster, every plain daemon restart resets the age of a coflow

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O19: after one power loss of the cluster, every plain daemon restart resets the age of a coflow. A coflow with a retention of 8 s completes. All daemons are killed and start in another time namespace, which changes their clock id as a reboot does. The receiver's daemon then restarts every 5 s, on the same clock. After 20 s, the retention must have ended. With --control, the clocks stay.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/restart_resets_age_after_power_loss.py`, expected to fail.
