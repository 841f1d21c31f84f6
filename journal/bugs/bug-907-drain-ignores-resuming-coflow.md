# K907: A drain ends while its host is about to resume a coflow

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** O1. Just after the restart of a lead, `coflow drain` succeeds although the host leads a running bulk coflow.

**Cause.** No gauge counted a coflow that polls its receivers, or that waits for the repetition of its `Open`.

**Fix.** `unrecorded_outcomes` counts each opened coflow that does not run yet.

**Cost.** None.

**Tests.** `EndedCoflowTest.ResumingCoflowCountsForADrain`, which failed without the fix, and `history/drain_ignores_resuming_coflow`.
