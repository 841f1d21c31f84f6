# U34: A canary with more shards takes all nested gathers

Status: open
Severity: other

**Found by** reading [the design](../tree-version.md); the manual stated it as a limit.

**Symptom** A weight of 5 beside 100 gets every query.

**Cause** Nested gathers choose only among the versions with the most shards.

**What was tried** Narrower versions took part, and the lead started again if a sibling needed the wider one. That lost served shards in other trees, and [was undone](../tree-version.md#coverage).

**Tests** `VersionTest.ACanaryWithMoreShardsGetsItsShareUnlessTheTreeNeedsThem`, and `tests/reproductions/operations/version_with_more_shards_ignores_weight.py`. Both are expected to fail.
