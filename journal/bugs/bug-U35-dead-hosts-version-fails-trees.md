# U35: The versions of a dead host fail trees for 10 s

Status: fixed
Severity: other

**Found by** reading [the design](../tree-version.md); the manual stated it as a limit.

**Symptom** 9% to 18% of the queries fail, although another version has every shard.

**Cause** A sibling that does not call the dead host drew its version, and the first reply decided. Suspected hosts counted too.

**Fix** The reply of the sibling that has no choice overrides the others; see [the design](../tree-version.md#coverage). Suspected hosts do not count, and the `shards` campaign no longer waits 10 s for their records to expire (U51).
If that sibling is slower than the lead's wait, [one query](../tree-version.md#slow-siblings) still fails.

**Tests** `VersionDeploymentTest.ASlowSiblingAvoidsTheVersionOfADeadHostAfterOneQuery`, `VersionTest.TreesAvoidAVersionThatHasAShardOnlyOnADeadHost`, `VersionTest.TheVersionsOfASuspectedHostDoNotCount`, and `tests/reproductions/operations/dead_hosts_version_fails_trees.py`.
