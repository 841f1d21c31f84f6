# K831: After a restart, a receiver forgets a release long before the deadline

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S2. A repeated identical `Send` fails with `outcome_unknown` while the lead reports `complete`.

**Cause.** A restored holding took the time of the restart for its deadline.

**Fix.** It takes the time of its last record plus the timeout.

**Cost.** That bound is late by the time for which the coflow ran.

**Tests.** `EndedCoflowTest.RestartedReceiverAnswersARepeatedSendUntilTheDeadline`, which failed without the fix.
`OutcomeTest.ReleasedFlowOnAnOldDiskIsNotReportedAsLost` had relied on the early erasure, and now checks before and after the
proper one. Script: `history/restart_shortens_retry_period`.
