# K826: A deputy whose disk fails keeps `lagging_witnesses` of other hosts at 1

Status: fixed
Severity: other

**Found by** the independent, model-run test of operations.

**Symptom.** O4, O5. The disk of a removed host's deputy fails under its running daemon. The gauges of three healthy hosts never
return to 0.

**Cause.** The deputy went on sending heartbeats, so no witness took over.

**Fix.** A deputy resigns while its log cannot write, and no such witness becomes one.

**Cost.** After a short write error of a deputy, its owner has no coordinator for about 12 s.

**Tests.** `FailedDiskTest.AnotherWitnessBecomesTheDeputyOfARemovedHost`, which failed without the fix. Script:
`operations/failed_disk_of_deputy_blocks_gauges`.
