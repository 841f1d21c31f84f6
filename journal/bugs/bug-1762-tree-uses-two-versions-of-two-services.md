# K1762: A tree uses one service without a version and another as `v1`

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of shards and versions.

**Symptom** Both services run unversioned and as `v1`, and a third of the queries combine them.

**Cause** Drawing `""` bound only that service, so the next one drew again.

**Fix** The gathers below prefer `""`, and those beside it are bound to it; see [the design](../tree-version.md#the-registrations-that-answer-decide). A sibling service that has only versions then fails, as it does with any other version that it lacks.

**Tests** `VersionTest.TheEmptyVersion*`, and `tests/reproductions/operations/tree_uses_two_versions_of_two_services.py`.
