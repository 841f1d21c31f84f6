# K121: A flow neither resumed nor failed if its receiver restarted during a partition

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom**: The `Send` waited until the deadline.

**Cause**: A starting node greets its peers for only 1 s. An acknowledged sender sent nothing more, so it never saw the
new incarnation.

**Fix**: A sender monitors the receivers of its bulk and `finish_late` flows. The heartbeat reveals the restart, and the
flows are offered again.

**Cost**: One Ping every 1 to 4 s to each such receiver that sends nothing else.

**Tests**: `WaitingSendTest.FlowResumesAfterItsReceiverRestartsInAPartition`;
`tests/reproductions/status/receiver_restart_in_partition.py`.
