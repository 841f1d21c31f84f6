# K312: `explain SPEC` described a later coflow with the same id

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of operations.

**Symptom**: `explain` gave the reason and timeline of another coflow than `status` did.

**Cause**: The lead's history matched a spec by its id, owner, timeout and flow count, which two coflows can share.

**Fix**: A record also has the spec's `rank`, which is its deadline in nanoseconds, and `explain` filters by it.

**Cost**: None. A daemon of 0.5.0 ignores the filter.

**Tests**: `test_explain_distinguishes_coflows_with_one_id`. The script is
`tests/reproductions/operations/explain_confuses_coflows_with_one_id.py`.
