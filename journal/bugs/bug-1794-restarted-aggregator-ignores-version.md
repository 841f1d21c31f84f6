# K1794: After a planned restart, a tree gets unversioned replies and reports its version

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run check of clients' records.

**Symptom** A nested gather by host asks the unversioned registration while its node loads the directory.

**Cause** An empty directory meant that the service had no versions.

**Fix** That of [K1763](bug-1763-tree-ignores-version-without-shard-ids.md).

**Tests** `VersionTableTest`, and `tests/reproductions/gather/restarted_aggregator_ignores_version.py`.
