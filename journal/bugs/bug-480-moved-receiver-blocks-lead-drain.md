# K480: After a move from a host that was then drained and removed, the lead's drain never ended

Status: fixed

Severity: other

**Found by** the independent, model-run test of stored coflows. The fix of K76 caused it.

**Symptom**: The lead kept `unrecorded_outcomes` at 1, never forgot the coflow, and its `coflow drain` exited with 11.

**Cause**: The lead repeated the final outcome to a moved receiver without a time limit, even if that host had long had
the move.

**Fix**: A moved receiver acknowledges the move once it has committed its release. The lead records that in its fact,
and then owes the host nothing.

**Cost**: One commit on each of the two hosts for a move. A drain still waits for a moved receiver that has been down
since the move, as the script shows with `--kill-receiver`: without the lead, that host could deliver its flows a second
time (K76). The drain's error names the remedy, which is to start the host or to list it in `removed_host_ids`.

**Tests**: `MovedReceiverDrainTest`; `tests/reproductions/history/drained_moved_receiver_blocks_lead_drain.py`.
