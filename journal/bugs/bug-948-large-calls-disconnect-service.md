# K948: With a large `memory_quota_bytes`, large calls disconnected a healthy service

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients.

**Symptom.** With a quota of 4 GiB, a gather sent 1 MiB to 400 shards of one host. None replied, and the serving job's own gathers
ended as `node_lost` (Q4, Q9).

**Cause.** The daemon closes a connection with 256 MiB of unread replies. The node can pass as many calls as its quota holds to a
service in one iteration.

**Fix.** That limit, and the one at which a gather's unread replies fail it, grow by `memory_quota_bytes`.

**Cost.** A suspended job can keep that much more of the daemon's memory before it is disconnected.

**Tests.** `test_calls_within_a_large_memory_quota_keep_the_connection` fails without the fix. Script: `clients/large_calls_disconnect_service`.
