# K139: Gathers that have waited for a planned restart of their daemon are shed at its return

Status: fixed

**Found by** the independent, model-run test of gathers.

**Symptom**: A job started 1,000 gathers a second with a timeout of 1 s. After a restart of 0.6 s, its idle daemon refused gathers
that had most of their timeout left.

**Cause**: The lead counts a gather's age at its arrival as a wait in its socket. The downtime therefore looked like a
standing queue, and the burst at the reconnection like a surge.

**Fix**: The age counts from the arrival of the connection's first gather at the earliest. A gather that had lost over a quarter
of its timeout by then gives no sample.

**Cost**: The wait of a connection's first gather in the socket is not measured.

**Tests**: `SheddingTest.WaitForAPlannedRestartShedsNothing`, `tests/reproductions/gather/planned_restart_sheds_gathers.py`.
