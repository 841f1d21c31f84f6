# K143: The documented restart of a host fails stored queries in which that host has no role

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O10: the documented restart of a host fails stored queries in which that host has no role. Host 0 leads, sends and receives stored coflows with a timeout of 30 ms, which take about 4 ms. Hosts 2, 3 and 4 are drained and restarted in turn, and 30 coflows run while each is stopped. A busy machine can cause a miss too, so the promise counts as broken only if most restarts have one. With --control, the drained host keeps running.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/restart_of_uninvolved_host_fails_query.py`, expected to fail.
