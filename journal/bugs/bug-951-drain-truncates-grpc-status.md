# K951: A drain or a stop of the daemon lost the details of a running gRPC call's status

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients.

**Symptom.** A call that was running at `coflow drain`, or at its daemon's `SIGTERM`, ended with a long status. That arrived
truncated, 19 s before the deadline (N5).

**Cause.** The caller fetches such a status with a second call, which the node refused like any new one. K165 had covered only the bridge's stop.

**Fix.** A draining or stopping node accepts calls of the status services. A stopping one also waits for the fetch of each long status.

It first waited only 1 s, which a suspended caller exceeded. It now waits until the call's deadline, within the stop's timeout, as for an unacknowledged reply.

**Cost.** A long status that nobody fetches, as after a failover, delays a stop until its gather's deadline, by at most 10 s. The node still leads gathers meanwhile. It knows the bridge's two prefixes.

**Tests.** `LongStatusTest.StopAcceptsAndAwaitsTheFetch` and `StopAwaitsTheFetchUntilTheDeadline`. Scripts: `connectors/grpc_status_lost_at_drain` and `connectors/grpc_paused_caller_loses_status_at_stop`.
