# K114: A handler is cancelled at the deadline, and its cancel callback then runs

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/wire`.

**Symptom.** G7, Q8: a handler is cancelled at the deadline, and its cancel callback then runs. A C handler on host 1 registers a cancel callback for a request with a timeout of 500 ms. The daemon of host 1 is then paused for 5 s. The control does not pause it.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/wire/paused_daemon_delays_cancel_callback.py`, expected to fail.
