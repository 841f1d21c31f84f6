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

**The last shard.** After that fix, 4 of 42 runs on a loaded machine still failed one shard, as in 0.6.0, and later 2 of 12. The first server had dropped that call unstarted, with gRPC's `CANCELLED`. Its host retained the error,
and the second pass got it again. The bridge now declines such a call, as it does one that it has not sent. A handler that itself returns exactly that status can therefore run twice on one host.

**Tests.** `FailoverTest.CallsThatLeftAStalledReplicaReturnAfterItsRestart` had 113 of 400 replies before the fix. `test_dropped_call_runs_on_its_host_in_the_second_pass` covers the last shard. Script: `connectors/grpc_rolling_restart_fails_queued_calls`, which depends on timing.
