# K1983: A pending update keeps a restarted gRPC server unregistered

Status: fixed
Severity: failed queries

**Found by** the independent, model-run test of the fixes for the connectors.

**Symptom.** N6 and N11. An update removed shard 2, which had a call of 15 s running. The server then stopped gracefully, and its successor listened. Shard 1 did not answer
for 13.8 s, until the old server had finished that call. It answers after 0.1 s without the update, and with 0.7.0.

**Cause.** Since the fix of K1836, `ShardBridge::UpdateRegistration` retires the service during an update, but does not register it again while `update_result_` is pending.
That update waits for the removed shard's answers, for up to 60 s.

**Fix.** Retiring a registration moves its outstanding update to the next one, which starts at once. Only `updated` still waits for the removed shard's calls.

**Tests.** `test_pending_update_does_not_delay_the_next_registration`. Script: `connectors/grpc_pending_update_delays_registration`.
