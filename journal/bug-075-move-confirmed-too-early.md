# K75: MoveReceiver succeeds only once the new receiver knows of the move

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** A13, S21: MoveReceiver succeeds only once the new receiver knows of the move. The lead is partitioned from the new receiver, so MoveReceiver fails with `unavailable`. The lead restarts with SIGTERM, and the job repeats the call until it succeeds and then sends the moved flow. The partition heals after 3 s. With --control, the lead does not restart.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/move_confirmed_too_early.py`, `tests/reproductions/history/repeated_move_succeeds_too_early.py`, expected to fail.
