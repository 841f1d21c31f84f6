# K1961: A tree takes a version that lacks a shard, although another version has all of them

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for shards and versions.

**Symptom.** `v1` has four shards, and a canary `v2` of weight 5 has five. Over 90% of the trees that need all five use `v1`, and their nested gather gets `kNotFound` for the fifth (V6). An aggregator that
tolerates absent shards completes without it. It takes one of three triggers, and 0.7.0 has none of them:

- Another aggregator replies first without a nested gather, for example from a cache: 59 of 60 queries. The immediate error of an unserved aggregator's shard does the same: 25 of 25.
- The root's daemon still runs 0.7.0, as in a rolling upgrade: 57 of 60.
- The aggregator that needs the shard takes over 1 s, or half of the timeout: 11 of 12. `journal/tree-version.md` names this cost.

**Cause.** `VersionDraw::AdmitNarrowerVersions` relies on the root to hold provisional replies and to start again. A root of 0.7.0 cannot, and `GatherVersion::FillReport` clears `can_hold_replies_` after any result,
even one that has used no version. The root then repeats the call of the aggregator that had no choice, with the version that lacks its shard.

**Fix.** A gather starts again even if its caller has results, whose duplicates the library drops. No narrower version is drawn below a lead without `Capability::kVersionFinality`.
If a sibling is slow, the gather starts again with the widest version; see [the design](../tree-version.md#partial-choices), also for what remains.

**Tests.** `VersionDeploymentTest.*OverrulesANarrowerVersion*`. Script: `operations/narrower_version_makes_served_shard_absent`, also with `--trigger old_root` and `--trigger slow_sibling`.
