# K1802: One user's wide gathers to a dead host stop all other gathers of that lead

Status: open
Severity: hang

**Found by** the independent, model-run test of the data path.

**Symptom** While 32 gathers of 16,384 shards wait for a killed host, the lead uses a whole CPU and completes nothing.

**Cause** Each check of a gather scans all its unfinished shards, at least every 25 ms.

**What remains** Check a silent host once for all its shards, in a time slice. No fix has been tried.

**Tests** `tests/reproductions/gather/wide_gathers_to_dead_host_stall_lead.py`, which is expected to fail.
