# K1795: A busy caller stops its embedded node from reading datagrams

Status: open
Severity: hang

**Found by** the independent, model-run check of a mixed load.

**Symptom** With 20,000 gathers in flight from the embedding job, the host answers no other job or host.

**Cause** The embedded node handles all local requests before it reads its socket again.

**What remains** Give local requests a time slice. No fix has been tried.

**Tests** `tests/reproductions/stress/embedded_caller_starves_its_node.py`, which is expected to fail.
