# K1803: One user's paused callers exhaust the daemon's memory

Status: open
Severity: crash

**Found by** the independent, model-run test of the data path.

**Symptom** The daemon keeps 67 MiB for each stopped caller, and exits once its memory limit is reached.

**Cause** Unread replies are limited for each connection, and not for each uid.

**What remains** Count them for each uid, and drop them at their deadline. No fix has been tried.

**Tests** `tests/reproductions/gather/paused_callers_exhaust_daemon_memory.py`, which is expected to fail.
