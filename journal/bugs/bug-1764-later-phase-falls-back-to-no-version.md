# K1764: A later phase that names `v1` completes with unversioned replies

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of shards and versions.

**Symptom** The only process of `v1` dies between two phases, and the second reports `v1` for unversioned replies.

**Cause** A service that had lost its versions looked like one that never had any.

**Fix** `VersionHistory` checks a later phase against what the client has reported; see [the design and its costs](../tree-version.md#later-phases).

**Tests** `VersionTest.ALaterPhaseFailsOnceItsServiceHasLostTheVersion`, the `shards` campaign, and `tests/reproductions/operations/later_phase_falls_back_to_no_version.py`.
