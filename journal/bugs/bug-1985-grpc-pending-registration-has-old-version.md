# K1985: After a daemon's pause, a bridge registers the old version for a new server

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for the connectors.

**Symptom.** S2, S4 and N11. While a shard's daemon was paused, its server restarted once. It then stopped, the bridge got `version=v1` while it was down, and a v1 server started.
When the daemon continued, gathers completed as v0 with the replies of the v1 server: about 40 in each of 16 rounds. A daemon that is down has the same effect.
Without the first restart no reply is wrong, nor is any in this script with 0.7.0.

**Cause.** The first restart leaves `registration_` pending with the old version. `ShardBridge::UpdateRegistration` retires only a registration that `is_serving_`, so the second stop
neither withdraws it nor advances the generation (K1833). Since the fix of K1836, `ApplyQueuedUpdates` also holds the update until that registration has succeeded and serves calls.

**Fix.** A stop of the server also retires a pending registration, so its calls are declined, and the queued updates apply to the next one.

**Tests.** `test_pending_registration_ends_with_its_server`. Script: `connectors/grpc_pending_registration_has_old_version`.
