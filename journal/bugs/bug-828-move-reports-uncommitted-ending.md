# K828: `MoveReceiver` reports an ending that is not committed

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S11. The call fails with "already complete" while the lead cannot commit. After the loss of the lead's disk, the
coflow misses.

**Cause.** It answered from the decision.

**Fix.** It waits for the commit, and fails with `unavailable` if that takes too long.

**Cost.** None.

**Tests.** `EndedCoflowTest.MoveDoesNotReportAnUncommittedEnding`, which failed without the fix. Script:
`history/move_reports_uncommitted_ending`.
