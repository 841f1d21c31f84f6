# K1640: A nested gather on another node than its parent's mixes versions with its siblings

Status: fixed
Severity: wrong answer

**Found by** reading [the design](../tree-version.md), before its release, and reproduced on real daemons.

**Symptom** A handler gets its request from a client of one node, and passes it as `parent` to a client of another. That gather uses the registrations without a version,
while the nested gather of a sibling chooses `v1` of the same service. The root gets both replies, and no error.

**Cause** `GatherLayer::ShareTreeVersion` forbids the choice when it does not find the parent. The parent's node does not know of the gather, so its reply has no `tree_version`.

**Fix** The library notes that the two clients differ in their node or user, and adds `remote_tree_version` to the answer. The parent's node merges that into the call's state and reports it,
or fails the call with `kConflict`; see [the design](../tree-version.md#nested-gathers-on-another-node). A daemon of 0.6.0 does not get the field.

**Tests** `tests/reproductions/operations/remote_nested_gather_mixes_versions.py` and `TreeVersionTest`.
