# K1967: Queries report an alias for as long as aggregators run both with and without a version

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes for shards and versions.

**Symptom.** Aggregators run without a version and as `v1`, above shards that have only `v1`. Half of the queries report `v1~65cd390e`, also 17 s after the last change of a registration, although
`docs/shards.md` limits that to 15 s. Their later phases through another client get `kNotFound`: 48 of 100. With 0.7.0 all report `v1` and complete.

**Cause.** The root draws either kind of aggregator, and both trees have `v1`, with opposite bindings of the aggregators' service. `VersionHistory::AddReport` takes that for a change, and each query renews
the binding that contradicts the other kind.

**Fix.** That of [K1960](bug-1960-later-phase-by-host-fails-on-any-version.md). Also, any client of this release now takes an alias for its version.

**Tests.** `VersionDeploymentTest.AggregatorsWithAndWithoutAVersionReportNoAlias`. Script: `operations/alias_outlasts_its_retention_time`.
