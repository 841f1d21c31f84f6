# K302: A new host with the id of a removed one loses its flows at a plain restart

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** B4, S3, O6: a new host with the id of a removed one loses its flows at a plain restart. Host 5 is drained and removed. Host 0 is stopped while the others free host 5's facts, after copy_retention (3 s here, to avoid a wait of 1 h). A new host 5 is added with an empty directory, and receives flows. Host 0 starts again, and then host 5 restarts. No disk fails. With --restore, host 0 keeps running, and is instead restored from a backup that precedes the removal. With --control, the new host has id 6.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/reused_host_id_loses_flows.py`, expected to fail.
