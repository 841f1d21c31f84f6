# U10: A later phase uses a service's first version, although the earlier one used none

Status: fixed
Severity: wrong answer

**Found by** reading [the design](../tree-version.md); the manual stated it as a limit.

**Symptom** Two phases of `v1` have different replies, without an error.

**Cause** A phase passed only the name of the version.

**Fix** That of [K1764](bug-1764-later-phase-falls-back-to-no-version.md). It does not cover a later phase through another client, which `operations/later_phase_of_other_client_uses_first_version.py` shows; that script is expected to fail.

**Tests** `VersionTest.EachPhaseKeepsTheBindings*`, the `shards` campaign, and `tests/reproductions/operations/later_phase_uses_first_version.py`.
