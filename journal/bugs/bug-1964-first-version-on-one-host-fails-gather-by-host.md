# K1964: The first versioned process on one host fails every nested gather by host of its service

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes for shards and versions.

**Symptom.** A tree of `v1` gathers `documents` by host, whose processes have neither ids nor a version. One host starts a process of `v1` with weight 0, beside its unversioned one. From then on 50 of 50
queries fail with `kNotFound`, although every host still serves the service without a version. With 0.7.0 all complete.

**Cause.** The fix of K1763. Each host decides for itself whether the service has versions (`ReadCallAddress`). The first reply binds the service, and `GatherVersion::MergeReply` turns each reply of the other
kind into an error, instead of repeating the call with the binding that all hosts can follow.

**Fix.** A host that could also answer without a version says so, and its reply is held until the others agree. One that has no version overrules it, also from another branch of the tree.
The cost: while hosts have both, such gathers deliver their replies together, and run twice until every host has the version.

A slow aggregator also delays the others' replies; [an attempt](../tree-version.md#slow-siblings) to end that failed.

**Tests.** `VersionDeploymentTest.KnownBugAHostWithBoth*`, `VersionDeploymentTest.AGatherByHostUsesNoVersion*`. Script: `operations/first_version_on_one_host_fails_gather_by_host`.
