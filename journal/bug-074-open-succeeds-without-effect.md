# K74: A bulk coflow whose Open has succeeded runs, also across a restart of its lead

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** B4, S13: a bulk coflow whose Open has succeeded runs, also across a restart of its lead. The lead's daemon restarts with SIGTERM between CreateSpec and Open. Open must then either fail or open the coflow. With --control, the daemon restarts after Open.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/open_succeeds_without_effect.py`, `tests/reproductions/history/open_succeeds_without_effect.py`, expected to fail.
