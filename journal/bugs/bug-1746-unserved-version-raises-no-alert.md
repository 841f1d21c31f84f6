# K1746: Gathers that name an unserved version fail without a metric

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the operator's tools.

**Symptom** `coflow_outcomes_total` counts none of 50 failures.

**Cause** The lead returned the error before it recorded an outcome.

**Fix** It records a miss with `shard_failed`.

**Tests** `VersionTest.AGatherForAnUnservedVersionHasAnOutcome`, and `tests/reproductions/operations/unserved_version_raises_no_alert.py`.
