# K2008: A handler's narrower version makes a served shard absent for a gather in another tier

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the second fixes for versions.

**Symptom.** `v1` has two shards, and a canary `v2` of weight 5 has three. An aggregator gathers shard 0, and then an inner aggregator that needs shard 2. Over 90% of the queries get `kNotFound` for that shard,
although `v2` covers the whole tree (V6). It is the same if the inner aggregator comes first and needs shard 0. With 0.7.0 all complete. This is a remainder of K1961.

**Cause.** `ChooseVersion` sets `better_version` only if `drawn_service` shows that this call has drawn the version itself. A version that the inner aggregator has drawn, or has inherited, counts as required,
although the outer call's `finality` is `kNarrower`. No sibling overrules it, because the gather that lacks its shard fails instead of choosing `v2`.

**Fix** The fix of U34 [is undone](../tree-version.md#coverage), so a nested gather again draws only among the widest versions.

**Tests** `tests/reproductions/operations/narrower_version_fails_other_tier.py`. In CI, the expected failures of U34 show that no narrower version is drawn.
