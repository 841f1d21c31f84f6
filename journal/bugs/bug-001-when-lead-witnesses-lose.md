# K1: If a lead and all its witnesses return to old disks, a `MoveReceiver` is undone

Status: fixed

**Found by** the checks of release 0.5.0.

**Symptom.** The four hosts returned to disks from before a `MoveReceiver`. The old receiver completed the coflow, and a `Read` at the new one succeeded without the moved flows.

**Cause.** Restored disks voted as if they were current, so the lead resumed the coflow without the move.

**Fix.** A restored directory has a new id and no vote; see [directory-votes.md](../directory-votes.md). The lead has no quorum, and after `coflow recover` it resumes no coflow.

Earlier fixes remain, and still help after an undeclared rollback of block devices. The new receiver commits the length of its list before it acknowledges the move, and reports no
shorter manifest as complete. A resumed lead completes no coflow while a Report shows a move that it lacks.

**Tests.** `DirectoryVoteTest.RestoredLeadUndoesNoMove`, `UndoneMoveTest`, `RestoredLeadTest.OldReceiverDoesNotAcceptAMovedFlow`. Scripts: `history/old_disks_undo_move` and
`history/old_disks_undo_unreported_move`.
