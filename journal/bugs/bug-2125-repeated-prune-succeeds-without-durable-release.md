# K2125: A repeated `coflow prune` exits with 0, although its release is still not durable

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the operator's tools. It remains of [K2075](bug-2075-undone-removal-undoes-reported-release.md). Release 0.7.0 has the same exit statuses, but does not return the flow.

**Symptom** On a full disk, `coflow prune` exits with 5: the release is not durable yet. The operator repeats it, and it exits with 0. The daemon is killed, is removed for longer than `copy_retention`, and returns
with its intact disk. `Read` then returns the flow.

**Cause** `ReleaseCoflows` releases what the list selects, and that omits a holding which is released only in memory. Only `Read` has got the check of `FactLog::AreFactsDurable`.

**Fix** A list selects a released holding, with its earlier age, until the release is committed.

**Cost** Another client's list shows a coflow for up to about a second after an asynchronous `Release`.

**Tests** `OrphanTest.ListSelectsACoflowUntilItsReleaseIsCommitted`, `operations/repeated_prune_succeeds_without_durable_release`.
