# K1806: A planned stop of a busy shard host fails the gathers that it leads

Status: open
Severity: failed queries

**Found by** the independent, model-run test of the data path.

**Symptom** With 190,000 retained calls, up to 92% of that host's gathers miss during its stop.

**Cause** Each iteration of a stopping node scans the table of calls.

**What remains** Count the unfinished calls. No fix has been tried.

**Tests** `tests/reproductions/gather/stop_scans_retained_calls.py`, which is expected to fail.
