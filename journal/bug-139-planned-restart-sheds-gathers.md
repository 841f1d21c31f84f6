# K139: Gathers that have waited for a planned restart of their daemon are shed at its return

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** O10, Q14: gathers that have waited for a planned restart of their daemon are shed at its return. A job starts 1,000 gathers a second with a timeout of 1 s. Its daemon gets SIGTERM, and starts again 0.6 s later. The new daemon refuses gathers that have most of their timeout left, although the cluster is idle. Every setting is the default. The control has no restart, and starts the gathers of the same 0.6 s in one burst.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/gather/planned_restart_sheds_gathers.py`, expected to fail.
