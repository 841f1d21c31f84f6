# K405: A damaged record that was repaired makes its host refuse coflows once a minute

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** Promise S5, and the fix of [K43](bug-043-repaired-log-damage.md). One bit of a small flow flips in the receiver's log, the daemon restarts,
and the flow is fetched again. While it stays unreleased, a log write fails every 60 s, and the coflows that start before the retry
fail with `resource_exhausted`. The disk is healthy and not full.

**Cause.** The damaged record stays live in its group. Compaction reads it, which fails the whole frame and sets
`write_error_`. `Log::RollBackUnsynced` postpones every victim with a payload by 120 ticks, and the same record then fails again.

**Fix.** A relocated record that cannot be read is no write error. Only its own segment waits, and the frame is written again at once.

**Cost.** That segment stays until the record's release.

**Tests.** `DiskFailureTest.DamagedRecordFailsNoWriteAndKeepsOnlyItsOwnSegment`, `store/damaged_record_fails_log_writes`.
