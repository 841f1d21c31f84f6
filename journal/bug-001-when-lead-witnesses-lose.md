# K1: If a lead and all its witnesses return to old disks, a `MoveReceiver` is undone

Status: partly fixed

**Found by** the checks of release 0.5.0.

**Symptom**: Beyond the fault model: the four hosts returned to disks from before a `MoveReceiver`. The old receiver
completed the coflow, and a `Read` at the new one succeeded without the moved flows.

**Cause**: The new receiver kept no record of the move, and believed the lead's count of its flows. A lead that has lost
a part of its list of more than 128 receivers could mislead it in the same way.

**Fix**: The new receiver commits the length of its list before it acknowledges the move. It reports no shorter manifest
as complete, so the coflow misses unless the job repeats the move. If it was no receiver before, the coflow can succeed
without it. Its `Read` then returns the flows if they all arrived, and otherwise fails with `data_loss`. A host with a
holding never answers as one that receives nothing.

**Remains**: No host that the lead asks still knows of the move, so it is undone; that is part of K2. A new receiver
that never got its flow list has nothing to record.

**Cost**: `MoveReceiver` waits for a commit of the new receiver. The receiver's fact has a new trailing field.

**Tests**: `UndoneMoveTest`. `tests/reproductions/history/old_disks_undo_move.py` is expected to fail, because the old
receiver accepts the moved flow.
