# K928: A restored backup keeps the bytes of a released coflow for its whole retention

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S9, R3, O1. The bytes are unreadable, but count in `stored_bytes` and block a drain for up to `retention`.

**Cause.** A holding without a manifest expired after the job's retention, like one that can be read.

**Fix.** If it has neither a flow nor a miss to report, it expires after `missed_retention`.

**Cost.** None.

**Tests.** `QuorumTest.RestoredBytesOfAForgottenReleaseAreFreedSoon` fails without the fix. Script:
`history/old_disk_keeps_storage_of_released_coflow`.
