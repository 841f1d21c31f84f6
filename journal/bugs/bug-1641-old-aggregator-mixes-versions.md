# K1641: An aggregator of 0.6.0 returns unversioned replies in a tree that uses a version

Status: open
Severity: wrong answer

**Found by** reading [the design](../tree-version.md#what-remains), before its release, and reproduced beside a real daemon of 0.6.0.

**Symptom** A service gets a version while an aggregator that calls it still runs 0.6.0, against the documented order of the upgrade. A root calls two aggregators of 0.7.0. One of them calls an
aggregator of 0.6.0, and the other one of 0.7.0. Both of those gather from an index that runs without a version and as `v1`. The root gets one reply of each kind, and no error.

**Cause** A daemon of 0.6.0 uses only the registrations without a version, and its reply has no `tree_version`. So it looks like the reply of a leaf. A lead infers the nested gathers of such a host
only when another reply of the same gather adds a binding. Here that reply goes to another lead, so the root sees no conflict with `v1`. The design lists two more cases in which the inference fails; the script does not cover them.

**Options** None was built.

| Option | Drawback |
|---|---|
| Treat every reply of a 0.6.0 host as an unversioned use of all services | A lead cannot tell a leaf from an aggregator, so one leaf of 0.6.0 would keep its whole tree from using versions, or fail it. The lead must also know the host's release before it accepts the reply |
| The nodes that a 0.6.0 aggregator calls report the use | The request of 0.6.0 does not name its root, and those nodes can be of 0.6.0 too |
| Refuse a registration with a version while any host runs 0.6.0 | It blocks services whose trees are fully upgraded, and a host that is down has no known release |

**Workaround** Give no version to a service in a tree of gathers until all hosts of that tree run 0.7.0, as the [upgrade steps](../../CHANGELOG.md#upgrading-from-060) and the
[limits](../../docs/shards.md#limits) say. If it already has one, stop the registrations with that version until then.

**Tests** `tests/reproductions/operations/old_aggregator_mixes_versions.py`, expected to fail.
