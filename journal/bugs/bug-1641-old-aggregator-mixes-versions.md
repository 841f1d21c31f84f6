# K1641: An aggregator of 0.6.0 returns unversioned replies in a tree that uses a version

Status: fixed
Severity: wrong answer

**Found by** reading [the design](../tree-version.md), and reproduced beside a real daemon of 0.6.0.

**Symptom** One branch of a tree has an aggregator of 0.6.0, and another uses `v1`. The root gets one reply of each kind, and no error.

**Cause** A daemon of 0.6.0 does not report its nested gathers, so its reply looked like that of a leaf.

**Fix** Each reply of such a host is an unversioned use of all services. So a leaf of 0.6.0 gets an error in a versioned tree; see [the design](../tree-version.md#members-of-060).

**Tests** `GatherVersionTest`, and `tests/reproductions/operations/old_aggregator_mixes_versions.py`.
