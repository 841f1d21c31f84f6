# K1763: A tree ignores the registrations of its version that have no shard ids

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of shards and versions.

**Symptom** A root names `v1`, and its nested gather by host gets unversioned replies from hosts that have `v1`.

**Cause** The lead asked the directory whether the service has versions, and that omits registrations without ids.

**Fix** The serving node decides, and its reply says how. That needs the new release on the serving host.

**Tests** `VersionTableTest`, and `tests/reproductions/operations/tree_ignores_version_without_shard_ids.py`.
