# U11: The gathers of a middle tier behind the bridge mix versions

Status: fixed
Severity: wrong answer

**Found by** reading the manual, which stated it as a limit.

**Symptom.** A gRPC server of `v1` gathers through its bridge, and gets replies of `v2`. The root reports `v1`.

**Cause.** The bridge did not know which call a gather was for, so each one started a tree of its own.

**Fix.** A bridge with `--service` and `--listen` gives each call a `coflow-call-id`. A gather with that metadata gets the call's request as its parent.
It then also has at most 90% of the parent's remaining time, and is cancelled with it. It inherits neither metadata nor a shard id: the parent's
`coflow-grpc-method` and id would change what the next tier receives. Taking a forwarded `coflow-version` as the `version` was rejected, because a gather of a
service without versions would then fail.

The fix does not cover a server that omits the metadata, or that gathers through another bridge process, which does not have the request.

**Tests.** `test_gathers_of_a_middle_tier_use_the_version_of_its_call`, whose case of two bridges is expected to fail, and `connectors/grpc_middle_tier_mixes_versions`.
