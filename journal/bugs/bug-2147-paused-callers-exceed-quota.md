# K2147: Hundreds of paused callers can take a daemon above its memory quota

Status: open
Severity: other

**Found by** the test of [K1803](bug-1803-paused-callers-exhaust-daemon-memory.md) with 500 callers.

**Symptom** The daemon grows by 268 to 376 MiB with a quota of 256 MiB. It keeps serving the other users.

**Cause** It is not diagnosed. Unread replies and reassembly may take 224 MiB together, and [K18](bug-018-memory-exceed-memory-quota.md) and the free pages of the heap add to that.

**What remains** Freeing the partial replies of a paused gather at once left 295 and 330 MiB, and was not kept.

**Tests** `tests/reproductions/stress/many_paused_callers.py`, which is expected to fail. It did in three of three runs on a quiet machine, and in about half on a busy one.
