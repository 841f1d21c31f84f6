# K1803: One user's paused callers exhaust the daemon's memory

Status: fixed
Severity: crash

**Found by** the independent, model-run test of the data path.

**Symptom** The daemon keeps 67 MiB for each stopped caller, and exits once its memory limit is reached.

**Cause** Unread replies are limited for each connection, and not for each uid.

**Fix** The daemon sums the unread bytes of each uid, and of all. Above `user_quota_share` of half of `memory_quota_bytes`, all gathers of that uid pause, and its
connections that have read nothing for 500 ms are closed, oldest first. That also covers paused servers and readers. Dropping results at their deadline
cannot bound the memory, because a frame that is written in part must be finished, and can have 8 MiB.

**Cost** A closed client's gathers end with `kNodeLost`, and it reconnects when it resumes. While clients that have just paused fill the share, the large
replies of the same user's other clients wait too. With a quota below 256 MiB, a client's gathers pause at two thirds of the share instead of 64 MiB.

**Tests** `UnreadReplyTest`, `tests/reproductions/gather/paused_callers_exhaust_daemon_memory.py` and `stress/many_paused_callers.py`.
