# K2243: Packet loss fails queries to a service whose versions all have weight 0

Status: open
Severity: failed queries (regression since 0.7.0)

**Found by** the independent, model-run test of the last fixes for replicas, releases and shards. Release 0.7.0 does not have it.

**Symptom** With 1% packet loss, while another service changes its shards every 2 s, 15% to 35% of the queries got `kUnavailable` in five runs. With weight 100, or without the loss, none failed.
The error and the [manual](../../docs/shards.md) name only a host that is silent or has restarted, and there is none.

**Cause** From a reading of the code: since the fix of [K2187](bug-2187-missed-push-chooses-version-of-weight-zero.md), `MayLackWeightedVersion` includes `missed_push_end_time_`. Any pushed record sets that time after a recent loss of any datagram,
until a digest matches or for 5 s. If that is the intended cost, the manual and the error should state it.

**Tests** `operations/packet_loss_fails_service_of_weight_zero`, which is expected to fail.
