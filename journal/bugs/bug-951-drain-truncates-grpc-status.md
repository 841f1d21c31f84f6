# K951: A drain or a stop of the daemon lost the details of a running gRPC call's status

Status: partly fixed
Severity: other
Remaining: At a stop of the shard's daemon, a long gRPC status is still truncated if its caller is suspended for over 1 s.

**Found by** the independent, model-run test of the clients.

**Symptom.** A call that was running at `coflow drain`, or at its daemon's `SIGTERM`, ended with a long status. That arrived
truncated, 19 s before the deadline (N5).

**Cause.** The caller fetches such a status with a second call, which the node refused like any new one. K165 had covered only the bridge's stop.

**Fix.** A draining or stopping node accepts calls of the status services. A stopping one also waits for the fetch of each long status.

**Cost.** A stop takes up to 1 s more after a long status that nobody fetches. A caller that is suspended for longer than that still gets the
truncated status. The node knows the bridge's two prefixes.

**Tests.** `LongStatusTest.StopAcceptsAndAwaitsTheFetch` fails without the fix. Script: `connectors/grpc_status_lost_at_drain`.
`connectors/grpc_paused_caller_loses_status_at_stop` shows what remains, and is expected to fail.
