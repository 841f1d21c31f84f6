# K1964: The first versioned process on one host fails every nested gather by host of its service

Status: open
Severity: other

**Found by** the independent, model-run test of the fixes for shards and versions.

**Symptom.** A tree of `v1` gathers `documents` by host, whose processes have neither ids nor a version. One host starts a process of `v1` with weight 0, beside its unversioned one. From then on 50 of 50
queries fail with `kNotFound`, although every host still serves the service without a version. With 0.7.0 all complete.

**Cause.** The fix of K1763. Each host decides for itself whether the service has versions (`ReadCallAddress`). The first reply binds the service, and `GatherVersion::MergeReply` turns each reply of the other
kind into an error, instead of repeating the call with the binding that all hosts can follow.

**Tests.** Script: `operations/first_version_on_one_host_fails_gather_by_host`.
