# K2190: A gather of only upgraded hosts fails the next gather by host of that service

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes for absent shards and versions.

**Symptom.** A tree of `v1` gathers `documents` by host, during the deployment of its first version. One host has both kinds of registrations, and another has no version and takes 50 ms. After a query of only the first host,
a query of both fails with `kNotFound`, although its timeout is 5 s and no fault has occurred. That recurs after each 15 s without such a query. With 0.7.0 all complete.

**Promise.** While some hosts of a service without ids have no version yet, all answer without one.

**Cause.** The fix of the remainder of [K1964](bug-1964-first-version-on-one-host-fails-gather-by-host.md). `SiblingHistory::RecordPartialAgreement` takes the hosts of one gather for all hosts of the service.
`Gather::GetCommitTime` then releases the next gather's versioned reply after 20 ms, and the later unversioned reply becomes an error.

**Fix.** That part is undone, since a failed query is worse than a delayed reply.

**Tests.** `VersionDeploymentTest.AGatherOfOnlyVersionedHostsDoesNotShortenTheWaitOfTheNext`. Script: `operations/narrower_gather_fails_gather_by_host`.
