# K45: A coflow completes with no intact copy of a flow that its receiver never scrubs

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/retention`.

**Symptom.** B1, B2, S1, S5: a coflow completes with no intact copy of a flow that its receiver never scrubs. Five hosts with default settings. Host 0 leads and receives a bulk coflow of two flows. Flow 0 arrives from host 4, and one byte of its blob is changed on host 0. 70 s later, after the time of two scrubber passes, host 4 loses its job and its disk, and restarts. Another 15 s later, host 3 sends flow 1. With --control, no byte is changed.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/retention/open_holding_is_not_scrubbed.py`, expected to fail.
