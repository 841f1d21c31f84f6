# K1748: A replaced disk leaves the data directory readable by every user

Status: open
Severity: security

**Found by** the independent, model-run test of the operator's tools.

**Symptom** The names and sizes of its files are visible.

**Cause** The daemon does not check the mode of an existing directory.

**What remains** Set it to 0700 at the start. No fix has been tried.

**Tests** `tests/reproductions/operations/replaced_disk_keeps_open_mode.py`, which is expected to fail.
