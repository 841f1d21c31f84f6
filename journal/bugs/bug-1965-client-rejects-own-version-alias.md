# K1965: A later phase that passes a reported alias gets `kNotFound`

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for shards and versions.

**Symptom.** For 15 s after a service of a tree gains the tree's version, queries report an alias, and each later phase through the same client fails: `no host serves version "v1~65cd390e"`.
`docs/shards.md` says that this client accepts the alias (V5). With 0.7.0 all of these queries complete.

**Cause.** `DaemonConnection::Transmit` writes a gather directly from the caller's thread, before the session sees it. So the node never gets what `VersionHistory::StartPhase` changes in the request:
neither the version behind an alias, nor the bindings of an earlier phase. The unit tests call the session or `VersionHistory` without that path.

**Fix.** A gather that names a version goes through the session if that is an alias, or while the history would add bindings. It then costs a hop to the client's thread.

**Tests.** `test_a_later_phase_accepts_the_alias_of_a_version` in `tests/python/test_shard_ids.py`. Script: `operations/client_rejects_own_version_alias`.
