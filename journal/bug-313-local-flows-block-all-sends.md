# K313: Flows may have 16 TiB, and a sender sends from disk above 8 times memory_quota_bytes

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom.** Promises R1 and R4: flows may have 16 TiB, and a sender sends from disk above 8 times memory_quota_bytes. All settings are the defaults, and there is no fault. A job on host 1 sends one flow of 4,100 MiB from memory to its own host. Once both of its copies are on disk, it sends the coflow's other flow, of 1,000 bytes, and repeats that for 15 s. Another user sends 1,000 bytes too. --control sends the large flow to host 0. --recomputable sends it to host 0 in a recomputable coflow. Needs 18 GB of memory; --scale 16 divides the size and the quota by 16.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/history/local_flows_block_all_sends.py`, expected to fail.
