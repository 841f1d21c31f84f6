# K114: A paused daemon delays a handler's cancel callback past the deadline

Status: fixed

**Found by** the independent, model-run test of the wire and socket protocols.

**Symptom**: The cancel callback of a request with a timeout of 500 ms ran only when its daemon resumed, after 5 s.

**Cause**: `IsCancelled` read the clock, but only the daemon's `CallCancelled` ran the callbacks.

**Fix**: Each service sets a timer in the client for the earliest deadline of its calls that have cancel callbacks.

**Cost**: One entry in an ordered set for each such call.

**Tests**: `ClientTest.CancelCallbacksRunAtTheDeadlineWithoutTheDaemon`,
`tests/reproductions/wire/paused_daemon_delays_cancel_callback.py`.
