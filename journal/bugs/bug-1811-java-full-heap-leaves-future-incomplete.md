# K1811: A Java gather whose small replies fill the heap never completes

Status: open
Severity: hang

**Found by** the independent, model-run test of the clients.

**Symptom** `join()` waits for ever.

**Cause** Failing the future needs memory, which the replies still occupy.

**What remains** Drop the replies first. No fix has been tried.

**Tests** `tests/reproductions/clients/java_full_heap_leaves_future_incomplete.py`, which is expected to fail.
