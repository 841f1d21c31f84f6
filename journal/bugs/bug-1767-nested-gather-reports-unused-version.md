# K1767: A nested gather of an unversioned service reports its tree's version

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of shards and versions.

**Symptom** The gather reports `v1` for unversioned replies, and the later phase that passes it gets `kNotFound`.

**Cause** The report was the tree's version, whatever had answered.

**Fix** It reports `""` if all replies are unversioned and have no nested gathers. Otherwise a later phase in the same call follows the service's binding.

**Tests** `VersionTableTest`, and `tests/reproductions/operations/nested_gather_reports_unused_version.py`.
