# K442: After a finished drain and removal, a witness lags for good and can never finish its own drain

Status: fixed
Severity: other

**Found by** the independent, model-run test of operations.

**Symptom.** O1, O5. A job releases its last coflow, `coflow drain` exits with 0, and a script stops the daemon and deletes its entry.
`docs/operations.md` does not require `removed_host_ids` then, and a cluster with hosts of 0.5.0 cannot use it. One witness
keeps `lagging_witnesses` and `witnessed_hosts` at 1 until the id is declared, and nothing names that id. No host fails.

**Cause.** A release is committed at two of three witnesses, and the third gets it 200 ms later. Neither the drain nor the stop
waits for that. Since the fix of K202, `Witness::IsNeeded` takes the third's stale manifest for unreleased flows of an omitted owner.

**Fix.** A draining host counts itself in `witnessed_hosts` until every witness with a session has synced its writes.

**Cost.** A drain ends up to about 1 s later. A witness that is down during the drain still needs `removed_host_ids`.

**Tests.** `QuorumTest.DrainOfAReceiverWaitsUntilEveryWitnessHasItsReleases`, `operations/drained_host_leaves_stale_manifest`.
