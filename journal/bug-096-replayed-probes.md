# K96: Replayed `doctor` probes are answered

Status: open

**Found by** the independent, model-run test of the wire and socket protocols
(`tests/reproductions/wire/replayed_probe_is_answered.py`).

**Symptom** A recorded probe gets a reply, and is not counted as a replay.

**Cause** Probes bypass the replay window.

**Fix** None has been attempted.

**Tests** Only the scripts above.
