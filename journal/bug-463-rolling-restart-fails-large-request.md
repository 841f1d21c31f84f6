# K463: Restarting two replicas' servers in turn fails a query whose request is being sent

Status: open

Severity: other

**Found by** the independent, model-run test of the gather fixes.

**Symptom**: A call fails over during the restart of its first replica. That one returns, and the second restarts before
it has the whole request. The shard fails with `kNotFound`, although the first replica serves. This breaks O10. It was
also seen once with requests of 3 KB, under 3% loss.

**Cause**: `ReplicaSwitcher::TryFailOver` starts the second pass of K141 only after `kUnavailable`. A host whose server
has already exited answers `kNotFound`, as it does to the retry after a lost `kUnavailable`.

**Tests**: `gather/rolling_restart_fails_large_request`.
