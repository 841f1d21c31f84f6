# K1450: A service's first version can be mixed with its unversioned replies in one tree

Status: fixed
Severity: wrong answer

**Found by** reading [the design](../tree-version.md#services-without-versions), before its release, and reproduced on real daemons.

**Symptom** A tree has the version `v1` from another service, such as that of its aggregators. Its nested gathers call a service without versions, which gets its first version, `v1`, during the query.
One sibling uses the registrations without a version, and another those of `v1`. The root gets both replies, and no error. A lead whose directory is outdated prolongs that window.

**Cause** A service that has no versions answers in any tree, so that versioning one service does not break the calls to all others. But `TreeVersion` holds one version, so it cannot record that a gather
used that exception. `ChooseVersion` has the exception for gathers by id, and `ShardResolver::JoinTreeByHost` for gathers by host.

**Fix** A tree binds each service that it calls to its version or to none, and a reply reports those bindings. The parent repeats a call whose report contradicts a sibling's; see [the design](../tree-version.md#a-binding-for-each-service).

**Tests** `tests/reproductions/operations/first_version_mixes_in_tree.py`, `TreeVersionTest`, `TreeVersionStateTest`, and the check `shards/mixed-tree` of the `shards` campaign.
