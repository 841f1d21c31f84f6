# K124: A Send to a lost receiver fails once its coflow is cancelled or moved

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** S21, A13, A5, B9: a Send to a lost receiver fails once its coflow is cancelled or moved. The receiver is killed. The job cancels one coflow. In a second coflow it moves the receiver's flows, sends them from another host, and the coflow completes. The first Sends must fail with `missed` and `conflict`. With --control, the receiver keeps running.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/send_to_lost_receiver.py`, `tests/reproductions/history/send_to_lost_receiver_ignores_move.py`, expected to fail.
