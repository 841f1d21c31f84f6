# K1972: A pause that has ended delays the recovery from the next short outage by 1.6 s

Status: fixed
Severity: missed deadlines

**Found by** the independent, model-run test of the fixes for control traffic.

**Symptom** A receiver is paused for 0.4 s, completes a coflow, and is then cut off for 0.15 s. In 5 of 12 trials, a coflow with a timeout of 0.5 s misses, and its `Send`s end up to 1.5 s after the heal. Without the pause, and on 0.7.0, all complete within 0.12 s of the heal.

**Cause** One late Pong counts as a queue of 100 ms for 6.4 s, unless another Pong follows; timely Receipts do not clear it. After two unanswered Pings, `GetNextPingTime` then waits 16 times that delay, also for an urgent retry, and `HandleReturn` does not shorten the wait.

**Fix** An urgent retry ignores a single late Pong, and waits an eighth of the interval of a standing queue.

**Tests** `ControlTrafficTest.AnEarlierPauseDoesNotDelayAShortCoflowsRecovery`, and `tests/reproductions/fleet/earlier_pause_delays_recovery.py`.
