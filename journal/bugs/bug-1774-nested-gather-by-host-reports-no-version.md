# K1774: A nested gather by host reports no version

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of shards and versions.

**Symptom** Its replies have `v1`, it reports `""`, and the later phase gets unversioned replies.

**Cause** The daemon's decoder lost `reports_versions` for a nested gather without ids or a version.

**Fix** The flag that asks for timings asks for versions too.

**Tests** `IpcTest.ANestedGatherByHostAsksForItsVersionsUnlessItsLibraryIsOld`, and `tests/reproductions/operations/nested_gather_by_host_reports_no_version.py`.
