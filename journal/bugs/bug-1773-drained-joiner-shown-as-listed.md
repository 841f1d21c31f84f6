# K1773: A drained joiner is shown as listed, and `doctor` skips it

Status: fixed
Severity: other

**Found by** the independent, model-run test of shards and the directory.

**Symptom.** `doctor` passed a key rotation that a drained joiner had missed.

**Cause.** `BuildRecord` returned for hidden registrations before it set `is_joiner`.

**Fix.** It sets the flags first.

**Tests.** `DirectoryTest.DrainedJoinerStaysAJoiner`. Script: `operations/drained_joiner_misses_key_rotation`.
