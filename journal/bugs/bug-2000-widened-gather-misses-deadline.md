# K2000: A wider canary makes a root discard a gather that would have completed in time

Status: fixed
Severity: other

**Found by** the independent, model-run test of the second fixes for versions.

**Symptom.** `v1` has two shards, and a canary of weight 5 has a third that no query needs. One aggregator takes 10% of the timeout, and another 85%. 19 of 20 queries miss their deadline, without any fault.
All complete if the canary has two shards, and with 0.7.0.

**Cause.** The fix of K1961. `Gather::CanWidenVersion` takes it that a second run ends in time if the wait for the first reply's siblings ends in the first quarter of the timeout. It does not know how long those
siblings take, and `EndTentativeReplies` discards their running calls. No conflict has occurred, so the backoff of 15 s never starts, and every query that draws `v1` does the same.

**Fix** The fix of U34 [is undone](../tree-version.md#coverage), so a nested gather again draws only among the widest versions.

**Tests** `tests/reproductions/operations/widened_gather_misses_deadline.py`. In CI, the expected failures of U34 show that no narrower version is drawn.
