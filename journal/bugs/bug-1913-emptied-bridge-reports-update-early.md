# K1913: A gRPC bridge without shards logs `updated` before it has registered the new ones

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** N11 and S3. A bridge gives up its shards, its server restarts, and it then gets `shard_ids=40`. It logs `updated` at once, although the server is up
and the shard is not registered yet. If its daemon is paused for 1 s, and the shard's previous bridge gives it up after that line as the manual says, every gather of
that second gets `kNotFound`. Without the server's restart, `updated` waits for the registration, and no gather fails.

**Cause.** `ShardBridge::UpdateRegistration` did not register a bridge that has given up its shards, so it stayed unregistered after the restart.
`ApplyServiceUpdate` took that for a server that is down, and only recorded the change. `ApplyServiceUpdates` in `src/grpc_bridge/main.cc` logged `updated` for either case.

**Fix.** Unless the server is unreachable or the bridge has no shards, it logs `updated` only once it is registered.

**Tests.** `test_update_of_a_bridge_without_shards_waits_for_the_registration`, and `connectors/grpc_emptied_bridge_reports_update_early`.
