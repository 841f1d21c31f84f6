# K314: A sender sends from disk above 8 times memory_quota_bytes, also after a restart

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom.** Promises R4, S17 and O10: a sender sends from disk above 8 times memory_quota_bytes, also after a restart. All settings are the defaults. A job on host 1 sends 17 flows of 256 MiB from memory to host 0, one after the other. Host 1 gets a planned restart, and the library repeats the Sends. The job then sends the last flow, of 1,000 bytes, and repeats that for 15 s. Another user sends 1,000 bytes too. --control omits the restart. Needs 14 GB of memory; --scale 16 divides the sizes and the quota by 16.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/history/restarted_sender_refuses_large_shuffle.py`, expected to fail.
