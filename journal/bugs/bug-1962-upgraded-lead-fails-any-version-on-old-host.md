# K1962: An upgraded lead asks a host of 0.7.0 for a version that it serves only as `kAnyVersion`

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for shards and versions.

**Symptom.** Hosts of 0.7.0 serve all shards as `kAnyVersion`, and one shard also as `v1`. Every query completes until the lead is upgraded. Then 52 of 100 get `kNotFound` for a served shard, until the serving
hosts are upgraded too (V2, V6). A cluster of only 0.7.0 does not have it.

**Cause.** `VersionReplicas` counts each registration of `kAnyVersion` as a replica of `v1`, whatever its host's release, so `v1` takes part in the draw. The `MatchService` of 0.7.0 gives a call by id to
such a registration only if the call names `kAnyVersion`.

**Fix.** A record says whether its host matches `kAnyVersion` with every version, and only such hosts count as replicas of the others.

**Tests.** `VersionReplicasTest`. Script: `operations/upgraded_lead_fails_any_version_on_old_host`.
