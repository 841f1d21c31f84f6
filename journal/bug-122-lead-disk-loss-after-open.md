# K122: After the loss of the lead's disk, a connected client repeats Open by itself

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** S13, O4: after the loss of the lead's disk, a connected client repeats Open by itself. The job calls Open and then Watch, and stays connected. The lead restarts with an empty data directory. With --control, the job calls open_and_watch instead.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/lead_disk_loss_after_open.py`, `tests/reproductions/history/open_not_repeated_after_lead_disk_loss.py`, `tests/reproductions/retention/open_is_not_repeated.py`, expected to fail.
