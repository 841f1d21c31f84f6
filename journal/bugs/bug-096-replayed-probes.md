# K96: replayed `doctor` probes were answered

Status: fixed

**Found by** the independent, model-run test of the wire and socket protocols.

**Symptom**: A recorded probe got a reply, and was not counted as a replay.

**Cause**: Probes bypassed the replay window.

**Fix**: A probe or its reply must pass the core's check of the incarnation and its replay window.

**Cost**: A probe from an incarnation that is not yet verified starts the handshake and is dropped; `doctor` repeats it.

**Tests**: `test_replayed_probe_is_counted_as_a_replay`. The script is
`tests/reproductions/wire/replayed_probe_is_answered.py`.
