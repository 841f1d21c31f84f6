# K1804: A job that outruns its client's thread completes no gather

Status: open
Severity: hang

**Found by** the independent, model-run test of the data path.

**Symptom** At one to three times the client's capacity, nothing is on time and nothing is shed.

**Cause** The client's queue has no limit in time, and expired gathers are still sent.

**What remains** Refuse a gather once the queue is too old for it. No fix has been tried.

**Tests** `tests/reproductions/gather/submitters_outrun_client_thread.py`, which is expected to fail.
