# K2009: A narrower version of one service makes a served shard of a second service absent

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the second fixes for versions.

**Symptom.** `search` and `documents` both run as `v1` with two shards, and as a canary `v2` of weight 5 with three. An aggregator gathers shard 0 of the first, and then shard 2 of the second. Over 90% of the queries
get `kNotFound` for that shard, although `v2` covers the whole tree (V6). With 0.7.0 all complete. This is a remainder of K1961.

**Cause.** The first gather draws the narrower `v1`. `ChooseVersion` looks for a `better_version` only for `drawn_service`, so the gather of `documents` takes `v1` as required, and the handler does not run again.

**Fix** The fix of U34 [is undone](../tree-version.md#coverage), so a nested gather again draws only among the widest versions.

**Tests** `tests/reproductions/operations/narrower_version_fails_second_service.py`. In CI, the expected failures of U34 show that no narrower version is drawn.
