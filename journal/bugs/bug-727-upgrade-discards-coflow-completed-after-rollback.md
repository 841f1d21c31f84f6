# K727: A coflow that was open at the first upgrade and completed after the rollback is lost at the second

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the store.

**Symptom.** A bulk coflow is open at the upgrade, and completes on 0.3.0 after a partial rollback. After the next
upgrade it is unreadable (B4).

**Cause.** The first conversion recorded its key without writing a manifest, and the second skipped that key.

**Fix.** The merge of [K760](bug-760-upgrade-skips-coflow-that-had-no-flow-yet.md). The coflow is quarantined until `--confirm-rollback`.

**Cost.** See K760.

**Tests.**
A rollback is no longer supported: such a directory is refused, as in [K920](bug-920-rollback-redelivers-resumed-coflow.md), and the merge is deleted with its tests.
