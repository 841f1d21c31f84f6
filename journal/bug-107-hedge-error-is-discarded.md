# K107: An error that does not fail over is discarded if it answers a hedge

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** G9: an error that does not fail over is discarded if it answers a hedge. One of two replicas is killed, and the handler fails with invalid_argument. The gather whose turn starts at the dead replica gets no result, and waits until its deadline. Every setting is the default. The control kills no replica.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/gather/hedge_error_is_discarded.py`, expected to fail.
