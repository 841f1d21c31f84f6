# K1963: The first canary of one service fails the gathers of another in its tree

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes for shards and versions.

**Symptom.** An aggregator gathers `profiles`, which has no version, and then `search`, which has only `v1`. Once a process of `profiles` starts with `v1` and weight 5, as `docs/shards.md` describes,
94 of 100 queries fail: `no host serves version "" of service "search"`. With weight 0, all fail. Both services have `v1` for every shard. With 0.7.0 all complete, using `profiles` without a version.

**Cause.** The fix of K1762. The first gather draws `""`, and `GatherVersion::MergeReply` then calls `ForbidChoice`, which binds `search` to a version that it lacks. The handler is not run again with `v1`,
because `better_version` covers only the service of the draw.

**Fix.** `""` binds the other services only once some version of the first has as many shards. If a further service then lacks `""`, the handler runs again with that service's version, and a sibling that
needs a version overrules the reply. The costs: such a canary gets all of these queries whatever its weight, and the handler runs twice for those that drew `""`.

A sibling that was slower than the lead's wait still failed in every query. Now only [the first](../tree-version.md#slow-siblings) does.

**Tests.** `VersionDeploymentTest.KnownBugASlowSibling*`, `VersionDeploymentTest.TheFirstVersionOfAService*` and `AServiceStaysUnversioned*`. Script: `operations/first_canary_fails_versioned_sibling_service`, also with `--weight 0`.
