# K601: A valid `Send` to the new receiver of a committed move fails with `invalid_argument`

Status: fixed
Severity: wrong answer

**Found by** a model's review of moves, and reproduced in the simulator.

**Symptom.** The new receiver has other flows of the coflow, and has missed the announcement of the move. The lead is committing another move.

**Cause.** The receiver queries the lead about the unlisted flow, and takes a response without a longer `flow_count` for a refusal. The lead
omits that count while any move is uncommitted, and while a restarted lead has no list.

**Fix.** In those states the lead does not echo the query's time to the target of a move, so that host queries again.

**Cost.** A `GetStatus` or a new watch on that host also waits for the commit.

**Tests.** `QuorumTest.SendAfterACommittedMoveWaitsForTheCommitOfAnother`.
