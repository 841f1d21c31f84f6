# K464: Restarting two replicas' gRPC servers in turn fails queued calls

Status: open

Severity: other

**Found by** the independent, model-run test of the gather fixes.

**Symptom**: With graceful restarts, one host at a time, shards fail with "Connection refused" from a server that has
been serving again for a second.

**Cause**: The daemon retains the bridge's `unavailable`, and answers the lead's second pass with it.

**Fix**: None. The bridge needs a way to tell the daemon that a call never reached its server.

**What failed**: Running such a call again, at once or after a new registration, made the script pass. It also ran again
a handler that had answered `unavailable` after doing work, which breaks the promise that a repeated request runs once
on a host, so it was undone.

**Tests**: `tests/reproductions/connectors/grpc_rolling_restart_fails_queued_calls.py`, expected to fail.
