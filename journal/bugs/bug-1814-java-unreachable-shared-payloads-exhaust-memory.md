# K1814: Unreachable `SharedPayload`s exhaust the JVM's direct memory

Status: open
Severity: crash

**Found by** the independent, model-run test of the clients.

**Symptom** A server that keeps replacing one cached reply gets an `OutOfMemoryError`.

**Cause** Freeing a payload takes two collections, and an allocation at the limit causes only one.

**What remains** Allocate the bytes natively, or repeat the allocation after the cleaner has run. No fix has been tried.

**Tests** `tests/reproductions/clients/java_unreachable_shared_payloads_exhaust_memory.py`, which is expected to fail.
