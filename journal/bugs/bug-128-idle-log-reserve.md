# K128: An idle log loses its reserve

Status: fixed

**Found by** the independent, model-run test of the store
(`tests/reproductions/store/idle_log_loses_its_reserve.py`).

**Symptom** After a burst and 25 s of idleness, releases cannot free a full disk.

**Cause** The reserve is capped at the next segment's capacity, which is 64 KiB when idle.

**Fix** A segment is never smaller than the reserve, and the next one is prepared as soon as the active one has less.

**Cost** An idle log with sealed segments of 32 MiB keeps two of 2 MiB.

**Tests** `FullDiskTest.IdleLogKeepsTheReserveForItsLargestSegment`.
