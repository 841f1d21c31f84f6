# K81: A receiver that is silent for outcome_timeout causes at_risk with unreachable_host

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** A12: a receiver that is silent for outcome_timeout causes at_risk with unreachable_host. The receiver is paused for 3.5 s and recovers. Later it is killed for good. The watcher must be told of that second outage, and GetStatus must not name the receiver while it is healthy. With --control, there is no first outage.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/second_receiver_outage.py`, `tests/reproductions/history/second_silence_not_reported.py`, expected to fail.
