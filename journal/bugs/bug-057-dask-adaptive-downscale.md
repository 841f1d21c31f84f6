# K57: An adaptive cluster loses and duplicates rows

Status: fixed

**Found by** the independent, model-run test of the connectors.

**Symptom.** An adaptive cluster loses and duplicates rows, in `tests/reproductions/connectors/dask_adaptive_downscale.py`.

**Cause.** Workers that held spools looked idle and were retired; the restart then mixed two runs.

**Fix.** The coordinator excludes a run's workers from downscaling. K58 covers any other restart.

**Cost.** Those workers stay until the run ends.

**Tests.** `test_adaptive_cluster_keeps_the_workers_of_a_run`, which fails without the fix.
