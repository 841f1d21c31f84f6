# K1965: A later phase that passes a reported alias gets `kNotFound`

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for shards and versions.

**Symptom.** For 15 s after a service of a tree gains the tree's version, queries report an alias, and each later phase through the same client fails: `no host serves version "v1~65cd390e"`.
`docs/shards.md` says that this client accepts the alias (V5). With 0.7.0 all of these queries complete.

**Cause.** `DaemonConnection::Transmit` writes a gather directly from the caller's thread, before the session sees it. So the node never gets what `VersionHistory::StartPhase` changes in the request:
neither the version behind an alias, nor the bindings of an earlier phase. The unit tests call the session or `VersionHistory` without that path.

**Tests.** Script: `operations/client_rejects_own_version_alias`.
