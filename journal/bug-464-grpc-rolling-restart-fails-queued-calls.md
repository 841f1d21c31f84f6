# K464: Restarting two replicas' gRPC servers in turn fails queued calls

Status: open

Severity: other

**Found by** the independent, model-run test of the gather fixes.

**Symptom**: With graceful restarts, one host at a time, 3 to 58 of 400 shards fail with "Connection refused" from a
server that has been serving again for a second. This breaks N6 and O10.

**Cause**: Until a bridge notices that its server has stopped, it fails queued calls with `UNAVAILABLE`. The daemon
counts those as run and retains the error, so it answers the second pass of K141 with it. `CallServer::FailCalls` forgets
only the calls that no handler has seen.

**Tests**: `connectors/grpc_rolling_restart_fails_queued_calls`.
