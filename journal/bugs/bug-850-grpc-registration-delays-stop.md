# K850: A shard's bridge ignored `SIGTERM` while it waited for its daemon

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** An idle bridge exited after 29 s (N7).

**Cause.** The thread that handles signals blocked in `Serve`.

**Fix.** It polls the result of `ServeAsync`.

**Cost.** None.

**Tests.** `test_bridge_that_waits_for_its_daemon_stops_at_sigterm`. Script: `connectors/grpc_registration_delays_stop`.
