# K1: If a lead and all its witnesses return to old disks, a `MoveReceiver` is undone

Status: partly fixed
Remaining: The move is still undone if every host that knows of it is down or cut off until the old receiver has completed the coflow.

**Found by** the checks of release 0.5.0.

**Symptom**: Beyond the fault model: the four hosts returned to disks from before a `MoveReceiver`. The old receiver
completed the coflow, and a `Read` at the new one succeeded without the moved flows.

**Cause**: The new receiver kept no record of the move, and believed the lead's count of its flows. A lead that has lost
a part of its list of more than 128 receivers could mislead it in the same way.

**Fix**: The new receiver commits the length of its list before it acknowledges the move. It reports no shorter manifest
as complete, so the coflow misses unless the job repeats the move. If it was no receiver before, the coflow can succeed
without it. Its `Read` then returns the flows if they all arrived, and otherwise fails with `data_loss`. A host with a
holding never answers as one that receives nothing.

Reports now also name the moved receivers and that recorded length. A resumed lead completes no coflow while they show a move that it
lacks, so the old receiver accepts nothing. The job can repeat the move.

**Remains**: If no such Report arrives, the lead's disks and messages are those of a run in which power failed before the move was requested. P4
requires that run to resume. The target of a move can be any host, so only waiting for every host of the cluster would tell the runs apart, and
one unrelated dead host would then make every resumed coflow miss.

**Cost**: `MoveReceiver` waits for a commit of the new receiver. The receiver's fact and the Report have a new trailing field.

**Tests**: `UndoneMoveTest`, `RestoredLeadTest.OldReceiverDoesNotAcceptAMovedFlow`, `history/old_disks_undo_move`.
`tests/reproductions/history/old_disks_undo_unreported_move.py` is expected to fail.
