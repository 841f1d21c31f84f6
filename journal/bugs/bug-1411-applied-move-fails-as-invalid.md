# K1411: A MoveReceiver that has taken effect can fail with invalid_argument

Status: fixed
Severity: other

**Found by** the check with an operator, as S21, in seeds 31482 and 31483 of `combined` on two and three hosts. The check that causes it is older than the directory.

**Symptom** The lead starts a move, and its cluster file then omits `to_host`. The same call fails with `invalid_argument` after a restart of the daemon, as if nothing had changed.
A `Send` to the old receiver gets `conflict`. No acknowledged flow is affected.

**Cause** The library repeats the call, and `Lead` checks `to_host` against the cluster file before it looks for a move that it has already recorded.

**Fix** The lead refuses `to_host` only once it has recovered its records and has not found the move. A recorded move completes, or fails with `unavailable`.

**Tests** `tests/reproductions/fleet/applied_move_fails_as_invalid.py`.
