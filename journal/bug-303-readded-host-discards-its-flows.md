# K303: Unreleased flows survive the loss of one disk and a partition

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom.** Promises B4, S3 and O8: unreleased flows survive the loss of one disk and a partition. Host 3 of 4 receives a flow from host 1, and then loses its disk. The operator removes it from the cluster file, adds hosts 4 to 7, and then adds the repaired host 3 again. It starts while it is cut off from hosts 0 to 2 for 4 s. --control leaves host 3 in the cluster file.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/history/readded_host_discards_its_flows.py`, expected to fail.
