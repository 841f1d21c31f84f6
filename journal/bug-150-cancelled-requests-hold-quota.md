# K150: The large requests of cancelled gathers hold a shard host's quota until their deadlines

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** R5, Q6: the large requests of cancelled gathers hold a shard host's quota until their deadlines. A caller starts gathers with requests of 1 MiB, one at a time, and cancels each at once. Two seconds after the last has ended, the idle host refuses another caller's request with resource_exhausted. No fault is injected and every setting is the default. The control does not cancel.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/gather/cancelled_requests_hold_quota.py`, expected to fail.
