# K2003: One host's first version fails a nested gather by host in the trees of another version

Status: fixed
Severity: other

**Found by** the independent, model-run test of the second fixes for versions.

**Symptom.** A tree of `v1` gathers `documents` by host, whose processes have neither ids nor a version. One of two hosts starts a process of `v2` with weight 0, beside its unversioned one. From then on 50 of 50 queries
fail with `kNotFound`. `docs/shards.md` says: "While some hosts of a service without ids have no version yet, all answer without one." With 0.7.0 all complete. This is a remainder of K1964.

**Cause.** `ReadCallAddress` asks for the tree's version as soon as the host has any version, even if `has_unversioned_match` holds and no registration has the tree's. The call then fails, so there is no partial
reply that the other host could overrule.

**Fix.** The refusal says that the host could answer without a version. The lead treats it like a reply of the tree's version from such a host, which a host without versions overrules.
If all hosts have `""` and `v2`, a tree of `v1` still fails, as `VersionTableTest` requires. So does an aggregator that calls only such hosts and turns their refusal into an error, since an error reports no bindings.

**Tests.** `VersionDeploymentTest.AGatherByHostUsesNoVersionWhileOneHostHasOnlyAnother`. Script: `operations/first_version_of_other_name_fails_gather_by_host`.
