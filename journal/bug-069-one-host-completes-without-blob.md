# K69: In a cluster of one, a coflow completes although the host has found a flow missing

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/retention`.

**Symptom.** B1, S1: in a cluster of one, a coflow completes although the host has found a flow missing. One host with default settings. Flow 0 of two arrives, and its blob is deleted. 3 s later, flow 1 is sent. The host checks its blobs before it reports, and docs/guarantees.md says: "A coflow does not complete while a receiver knows that it lacks a flow." With --control, the blob is not deleted.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/retention/one_host_completes_without_blob.py`, expected to fail.
