# K123: A restarted lead resumes a bulk coflow

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** S13, B9, A4: a restarted lead resumes a bulk coflow. A receiver is lost, the job moves its flows with MoveReceiver, and the operator removes the lost host from the cluster file. The lead's daemon then restarts with SIGTERM. With --control, the lost host stays in the cluster file.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/lead_restart_after_host_removal.py`, `tests/reproductions/history/moved_coflow_stalls_after_host_removal.py`, expected to fail.
