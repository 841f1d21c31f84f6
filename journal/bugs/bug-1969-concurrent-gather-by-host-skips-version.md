# K1969: A tree of `v1` uses a service without a version, although that service has `v1`

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for shards and versions.

**Symptom.** `documents` has no shard ids and `search` has. Both run without a version and as `v1`. An aggregator starts a gather of each before it reads either. 44 of 100 queries complete as `v1`
with an unversioned reply of `documents`, without an error (V7). This is a remainder of K1762 and K1763, and 0.7.0 has it too.

**Cause.** The directory lacks registrations without ids, so the gather by host binds `""` without `PreferUnversioned`, and the other then draws `v1`. The reply says `kUnversionedBesideVersions`,
but `GatherVersion::MergeReply` acts on that only while the tree has no version.

**Fix.** A host reports versions beside the registration that answers in every tree. If another gather of the call has taken a version meanwhile, the handler runs again with it.

**Tests.** `VersionDeploymentTest.AGatherByHostFollows*`. Script: `operations/concurrent_gather_by_host_skips_version`.
