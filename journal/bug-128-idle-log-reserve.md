# K128: An idle log loses its reserve

Status: open

**Found by** the independent, model-run test of the store
(`tests/reproductions/store/idle_log_loses_its_reserve.py`).

**Symptom** After a burst and 25 s of idleness, releases cannot free a full disk.

**Cause** The reserve is capped at the next segment's capacity, which is 64 KiB when idle.

**Fix** None has been attempted.

**Tests** Only the scripts above.
