# K36: A reload that omits a host for 3 s erases the second copies of its older flows

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O5, S1, S3: a reload that omits a host for 3 s erases the second copies of its older flows. The flows are older than copy_retention (20 s here, 1 h by default). Their holders reload a cluster file without the receiver, and the correct file 3 s later. When the repair gauges are 0 on every host, the receiver loses its disk. With --control, both reloads have the correct file.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/omitted_host_loses_old_copies.py`, `tests/reproductions/retention/reload_erases_old_copies.py`, expected to fail.
