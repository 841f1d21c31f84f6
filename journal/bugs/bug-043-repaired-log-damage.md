# K43: Repaired damage in the log prevented the next start

Status: fixed

**Found by** the independent, model-run test of the store
(`tests/reproductions/store/repaired_damage_stays_in_log.py`,
`tests/reproductions/retention/repaired_log_damage.py`).

**Symptom** A damaged flow was rebuilt, but the next start refused the log. Moving the directory aside, as
advised, lost undamaged coflows.

**Cause** The damaged record stays until its release, and recovery rejected any damaged payload in the newest
256 MiB.

**Fix** Recovery verifies payloads only in frames that may be torn. Every read verifies the others.

**Cost** Damage to a recent flow is found by the scrubber or a read, not by the start.

**Tests** `LogTest.ReportsCorruptionOfEverySyncedByte` and `VerifiesSyncedPayloadsOnlyWhenTheyAreRead`.
