# K1802: One user's wide gathers to a dead host stop all other gathers of that lead

Status: fixed
Severity: hang

**Found by** the independent, model-run test of the data path.

**Symptom** While 32 gathers of 16,384 shards wait for a killed host, the lead uses a whole CPU and completes nothing.

**Cause** Each check of a gather scans all its unfinished shards, at least every 25 ms.

**Fix** `CheckPacer` spaces the checks of one user by the number of shards that they visit. Gathers with 1,024 unfinished shards or more have a
queue of their own, so they delay no narrow one. A minimum interval for each gather would not bound the sum, and a check for each silent host would not
help gathers to many hosts.

**Cost** A user's wide gathers together get one check for each 1,000 shards and millisecond, after a burst of 8 ms. With 32 gathers of 16,384 unfinished shards, a retry or a failover can thus wait for 0.5 s.

**Tests** `DeadHostTest.WideGathersShareOneRateOfChecks`, and `tests/reproductions/gather/wide_gathers_to_dead_host_stall_lead.py`.
