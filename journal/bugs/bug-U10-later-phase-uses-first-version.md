# U10: A later phase uses a service's first version, although the earlier one used none

Status: open, for another client or after 15 s
Severity: wrong answer

**Found by** reading [the design](../tree-version.md); the manual stated it as a limit.

**Symptom** Two phases of `v1` have different replies, without an error.

**Cause** A phase passed only the name of the version.

**Fix** That of [K1764](bug-1764-later-phase-falls-back-to-no-version.md). It does not cover a later phase through another client, which `operations/later_phase_of_other_client_uses_first_version.py` shows; that script is expected to fail.

**Why the rest has no fix** Such a phase passes only `v1`, exactly like a new query that names `v1` to try the service's first version. That query must get `v1` (V5, `VersionTableTest`), and the phase must not.
No host can tell them apart, whatever it remembers of earlier trees. The first phase would have to report another name than `v1` whenever its tree uses a service without a version.
That is the steady state of a program of 0.7.0 with such a service, which may compare the name or pass it to a client of 0.7.0. So a fix needs a new argument for the later phase.

**Tests** `VersionTest.EachPhaseKeepsTheBindings*`, the `shards` campaign, and `tests/reproductions/operations/later_phase_uses_first_version.py`.
