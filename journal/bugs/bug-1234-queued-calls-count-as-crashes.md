# K1234: Calls that leave an outlier never return to it, so a rolling restart of two replicas fails them

Status: fixed
Severity: other

**Found by** a run of all reproductions, with the script of [K464](bug-464-grpc-rolling-restart-fails-queued-calls.md).

**Symptom.** The gRPC servers of two replicas restart in turn, with 400 calls queued. Up to 187 fail with "the service is stopping on host 2", although host 1 serves again.
On real processes on a loaded machine, 4 of 21 runs failed 22 to 160 shards, and 2 more failed one. Release 0.6.0 failed one shard in 1 of 10 runs.

**Cause.** When the lead takes a host for an outlier or for silent, `ReplicaSwitcher::TryLeaveHost` adds that replica to `crashed_replicas` of every call that it moves, although only one has run there.
The second pass of `TryFailOver` excludes those replicas. In three traced runs with 182 to 187 failures, every failed call had such a replica.

**What failed.** Sparing the calls whose last progress is `kWaiting` still failed 3 of 10 runs. The moved calls have reported `kRunning` or nothing.

**Fix.** A silence or a delay is only a suspicion, and a replica's error states what the call did there. So any error other than that of a crashed process removes the replica from `crashed_replicas`.
The exception is a node that has just restarted, since it cannot know whether the call killed its last incarnation.

**What remains.** On a loaded machine, 4 of 42 runs failed, and each of the two that were traced failed one shard, as in 0.6.0. That call was with gRPC when the first server stopped, so its host retains the error
and does not run it twice. The second pass then gets that error again.

**Tests.** `FailoverTest.CallsThatLeftAStalledReplicaReturnAfterItsRestart` had 113 of 400 replies before the fix. Script: `connectors/grpc_rolling_restart_fails_queued_calls`, which depends on timing.
