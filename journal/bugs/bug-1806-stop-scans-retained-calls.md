# K1806: A planned stop of a busy shard host fails the gathers that it leads

Status: fixed
Severity: failed queries

**Found by** the independent, model-run test of the data path.

**Symptom** With 190,000 retained calls, up to 92% of that host's gathers miss during its stop.

**Cause** Each iteration of a stopping node scans the table of calls.

**Fix** The table already counts the unanswered calls, and now lists those whose reply may not have left. A stop removes each of them from that list once.
The lead keeps the deadlines of its gathers in order, because a stop also scanned those, in each iteration and for each new gather.

**Tests** `StoppingTest`, whose two tests do not end without the fix, and `tests/reproductions/gather/stop_scans_retained_calls.py`.
