# K75: `MoveReceiver` succeeded before the new receiver knew of the move

Status: fixed

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom**: After a restart of the lead, a repeated call succeeded across a partition, and the next `Send` failed with
`invalid_argument`.

**Cause**: The lead took the absence of a running announcement for its acknowledgement, and a restarted lead announced
no move.

**Fix**: A lead that resumes a coflow announces its moves again, and the call waits for that acknowledgement.

**Tests**: `OutcomeTest.MoveRepeatedAfterARestartWaitsForTheNewReceiver`. Scripts:
`tests/reproductions/status/move_confirmed_too_early.py`,
`tests/reproductions/history/repeated_move_succeeds_too_early.py`.
