# K2115: A moved shard is absent if its new host is briefly unavailable

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the clients, versions and connectors, in a load with moves and crashes.

**Symptom.** A call waits in the queue of the old host while its shard moves. The new host has just restarted, or its handler returns `kUnavailable`. The caller then gets `kNotFound`, "does not serve shard 0 ... on host 1",
although the lead's directory lists the new host: in 6 of 10 restarts, and always with the handler's error. A gather that starts after the move gets `kUnavailable`. 0.7.0 has it too.

**Promise.** A shard gets `not_found` only if no host has published it to the lead. Callers are told to retry only on `unavailable`.

**Cause.** The second pass of `ReplicaSwitcher::TryFailOver` asks the old host again, which has left the directory's list. `Gather::HandleProgress` reports that last refusal, and corrects it only if the shard has no replica at all.

**Fix.** A refusal becomes `kUnavailable` while the directory lists any replica.

**Tests.** `VersionTest.RefusalOfOneReplicaDoesNotMakeAShardAbsent`. Script: `operations/restart_after_move_makes_shard_absent`, also with `--handler-error`.
