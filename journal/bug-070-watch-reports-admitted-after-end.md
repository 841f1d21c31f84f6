# K70: A job that has seen a coflow's ending never sees an earlier status (check P2/conflict)

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** B5: a job that has seen a coflow's ending never sees an earlier status (check P2/conflict). A coflow completes, and the job on another host sees that. After the deadline, the lead's daemon restarts with SIGTERM, and the job starts a new watch while it is down. With --control, the watch starts after the restart.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/watch_reports_admitted_after_end.py`, expected to fail.
