# K134: After the loss of a receiver's disk, a Read waits for the repair

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom.** Promises S6 and O4: after the loss of a receiver's disk, a Read waits for the repair. `unavailable` is documented only while a host is silent. Host 2 holds 300 coflows of 1 MB on links of 100 Mbps, and restarts with an empty disk. Every host responds, and there is no other traffic. --control stores 30 coflows.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/history/read_fails_behind_other_repairs.py`, expected to fail.
