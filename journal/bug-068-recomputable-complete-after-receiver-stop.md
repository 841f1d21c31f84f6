# K68: If a receiver restarts while a recomputable coflow runs, its flows are sent again

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** A11, B1, B10: if a receiver restarts while a recomputable coflow runs, its flows are sent again. One of two receivers has verified its flow, and its daemon stops with SIGTERM. The lead reports it as unreachable. The other receiver then gets its flow, and the first starts again. With --control, it starts again before the other receiver gets its flow.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/recomputable_complete_after_receiver_stop.py`, expected to fail.
