# K33: Complete flows stay until their release, or `retention` after the end

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom.** Promises A3, S3 and B4: complete flows stay until their release, or `retention` after the end. Host 2 receives flows 0 and 1 at the start of a coflow with a retention of 30 s. The last flow, to host 3, completes the coflow 30 s later. For about 6 s, datagrams from the lead to host 2 are lost. The job on host 2 reads flow 0 with allow_unknown_status and releases only that flow. Flow 1 must still be readable. --control omits the release of flow 0.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/history/partial_release_expires_other_flows.py`, `tests/reproductions/retention/retention_before_end.py`, `tests/reproductions/clients/partial_recv_stops_late_coflow.py`, expected to fail.
