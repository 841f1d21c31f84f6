# K2003: One host's first version fails a nested gather by host in the trees of another version

Status: open
Severity: other

**Found by** the independent, model-run test of the second fixes for versions.

**Symptom.** A tree of `v1` gathers `documents` by host, whose processes have neither ids nor a version. One of two hosts starts a process of `v2` with weight 0, beside its unversioned one. From then on 50 of 50 queries
fail with `kNotFound`. `docs/shards.md` says: "While some hosts of a service without ids have no version yet, all answer without one." With 0.7.0 all complete. This is a remainder of K1964.

**Cause.** `ReadCallAddress` asks for the tree's version as soon as the host has any version, even if `has_unversioned_match` holds and no registration has the tree's. The call then fails, so there is no partial
reply that the other host could overrule.

**Options, of which none is built.** The host cannot simply answer without a version: if all hosts have only `""` and `v2`, a tree of `v1` must fail, as `VersionTableTest` requires. If the lead held that reply until a host
without versions confirms it, a shard with such a replica would lose its immediate failover. If the lead repeated refused calls, a host without any process would double every gather. So the refusal needs a new field.

**Tests.** Script: `operations/first_version_of_other_name_fails_gather_by_host`.
