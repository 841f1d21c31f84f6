# K221: a restart keeps a damaged copy and drops its replacement

Status: fixed
Severity: lost data

**Found by** a model's review of the code.

**Symptom.** After a restart, the holder has only the damaged bytes of a small flow that had been repaired.

**Cause.** A batch stays in the log while any of its copies is needed, and the replay kept the first record of each
copy.

**Fix.** If the log has a copy twice, the replay verifies them and keeps an intact one.

**Cost.** The start reads duplicated copies.

**Tests.** `DamagedCopyTest.RestartPrefersTheReplacementOfADamagedBatchedCopy`.
