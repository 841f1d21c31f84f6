# K31: One flipped bit on one disk must not lose a complete coflow

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/store`.

**Symptom.** S3, S5, O17, B4: one flipped bit on one disk must not lose a complete coflow. Host 0 receives a coflow, and then 320 MiB of other flows, so that a start no longer verifies the first coflow's records. One bit of that coflow's receiver fact is flipped in host 0's log, and host 0 restarts. The flows, their second copies and the witnesses' facts are all intact. The promise holds if Read returns the flows, either at once or after the documented remedy: a restart with an empty directory. With --damaged-host 2, the bit is flipped in the log of a witness that has no copy of the flows; host 0 receives other coflows while that witness is down, and then restarts with it, 2 s before witness 3. --control flips no bit.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/store/damaged_manifest_loses_coflow.py`, expected to fail.
