# K124: A `Send` to a dead receiver outlived `Cancel` and `MoveReceiver`

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom**: The `Send` waited until the deadline, and blocked a drain of its host.

**Cause**: Only receivers relayed outcomes to senders.

**Fix**: Once a receiver is silent, about 5 s after its loss, its senders watch the lead. The lead announces moves to
its watchers.

**Cost**: One query and the announcements for each of those senders. A lead of 0.5.0 tells them of a move only with the
outcome.

**Tests**: `WaitingSendTest.SendToALostReceiverFailsAfterACancellation`,
`WaitingSendTest.SendToALostReceiverFailsAfterAMove`; `tests/reproductions/status/send_to_lost_receiver.py`.
`tests/reproductions/history/send_to_lost_receiver_ignores_move.py`.
