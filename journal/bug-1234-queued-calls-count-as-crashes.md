# K1234: Calls that leave an outlier never return to it, so a rolling restart of two replicas fails them

Status: open
Severity: other

**Found by** a run of all reproductions, with the script of [K464](bug-464-grpc-rolling-restart-fails-queued-calls.md).

**Symptom.** The gRPC servers of two replicas restart in turn, with 400 calls queued. Up to 187 fail with "the service is stopping on host 2", although host 1 serves again.
On real processes on a loaded machine, 4 of 21 runs failed 22 to 160 shards, and 2 more failed one. Release 0.6.0 failed one shard in 1 of 10 runs.

**Cause.** When the lead takes a host for an outlier or for silent, `ReplicaSwitcher::TryLeaveHost` adds that replica to `crashed_replicas` of every call that it moves, although only one has run there.
The second pass of `TryFailOver` excludes those replicas. In three traced runs with 182 to 187 failures, every failed call had such a replica.

**What failed.** Sparing the calls whose last progress is `kWaiting` still failed 3 of 10 runs. The moved calls have reported `kRunning` or nothing.

**Tests.** Script: `connectors/grpc_rolling_restart_fails_queued_calls`, which depends on timing.
