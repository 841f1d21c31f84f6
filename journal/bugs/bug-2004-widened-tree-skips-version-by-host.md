# K2004: A tree that starts again with a wider version uses a service without that version

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the second fixes for versions.

**Symptom.** `search` has `v1`, and a canary `v2` with one more shard. `documents` has no ids, and its only host runs it without a version, as `v1` and as `v2`. If one aggregator takes 100 ms longer than the other,
20 of 20 queries complete as `v2` with unversioned replies of `documents`, without an error (V7). All hosts run this release, and no conflict has occurred. This is K1763 again, so 0.7.0 has it too.

**Cause.** The fix of K1961. `Gather::EndTentativeReplies` starts again with `forbids_partial_version`, in order to get the widest version. The same flag makes `ReadCallAddress` answer without a version on each host
that has both kinds. `journal/tree-version.md` names that as the reason not to set the flag for a slow host.

**Fix** The fix of U34 [is undone](../tree-version.md#coverage), so a nested gather again draws only among the widest versions.

**Tests** `tests/reproductions/operations/widened_tree_skips_version_by_host.py`. In CI, the expected failures of U34 show that no narrower version is drawn.
