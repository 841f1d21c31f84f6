# U11: The gathers of a middle tier behind the bridge mix versions

Status: open, for a gather that has no version to follow
Severity: wrong answer

**Found by** reading the manual, which stated it as a limit.

**Symptom.** A gRPC server of `v1` gathers through its bridge, and gets replies of `v2`. The root reports `v1`.

**Cause.** The bridge did not know which call a gather was for, so each one started a tree of its own.

**Fix.** A bridge with `--service` and `--listen` gives each call a `coflow-call-id`. A gather with that metadata gets the call's request as its parent.
It then also has at most 90% of the parent's remaining time, and is cancelled with it. It inherits neither metadata nor a shard id: the parent's
`coflow-grpc-method` and id would change what the next tier receives. Taking a forwarded `coflow-version` as the `version` was rejected, because a gather of a
service without versions would then fail.

A gather that finds no call, as in a second bridge, takes a forwarded `coflow-version` as the version of a tree of its own. So a service without versions still answers it.

**What remains.** A server that forwards neither key sends what any other client of the bridge sends, so nothing links its gather to a call. Behind a second bridge, a call of `kAnyVersion` has no version to forward until
its tree has chosen one, and that bridge cannot report its choice to the call. Forbidding the choice would fail every such middle tier above versioned shards, even with one version.

**Tests.** `test_gathers_of_a_middle_tier_use_the_version_of_its_call`, whose case without both keys is expected to fail, and `connectors/grpc_middle_tier_mixes_versions`.
