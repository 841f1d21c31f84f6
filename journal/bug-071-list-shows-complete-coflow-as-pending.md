# K71: After a sender's restart, `coflow list` there changes a coflow from complete to pending

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** B5: after a sender's restart, `coflow list` there changes a coflow from complete to pending. With --control, the sender is not restarted.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/list_shows_complete_coflow_as_pending.py`, expected to fail.
