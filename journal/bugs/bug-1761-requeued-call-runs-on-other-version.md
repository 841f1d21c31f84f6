# K1761: A requeued call runs on a process of another version

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of shards and versions.

**Symptom** A process of `v1` is updated to `v2` and stopped while a call runs. The gather for `v1` completes with the reply of another process of `v2`.

**Cause** The call did not store its version, so it was routed again by the registration's current one.

**Fix** `Call::version` holds in every queue.

**Tests** `ShardIdTest.ARequeuedCallKeepsItsVersion`, and `tests/reproductions/operations/requeued_call_runs_on_other_version.py`.
