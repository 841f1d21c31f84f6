# U34: A canary with more shards takes all nested gathers

Status: fixed
Severity: other

**Found by** reading [the design](../tree-version.md); the manual stated it as a limit.

**Symptom** A weight of 5 beside 100 gets every query.

**Cause** Nested gathers chose only among the versions with the most shards.

**Fix** A narrower version that is older or has a higher weight takes part, and the lead starts again if a sibling needs the wider one; see [the design and its costs](../tree-version.md#coverage).

**Tests** `VersionTest.ACanaryWithMoreShardsGetsItsShareUnlessTheTreeNeedsThem`, and `tests/reproductions/operations/version_with_more_shards_ignores_weight.py`.
