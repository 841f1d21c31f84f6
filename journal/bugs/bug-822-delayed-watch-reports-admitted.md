# K822: A watch whose response is delayed reports `admitted` after the job has seen `complete`

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** B5; it is what K70 left. A job sees `complete`, and starts a watch while its daemon is down for 3 s. The watch
reports `admitted` and then `complete`. A pause or a partition does the same.

**Cause.** A watch got the decision if it had started before the latest time at which the coflow can have ended. That bound is
late by 18% of the delay, and infinite if the ending came from a holding or another host.

**Fix.** The watch must have started before the earliest such time, or have seen the coflow run.

**Cost.** A watch on another host that the lead first answers after the end may get only the ending, although it started shortly
before it.

**Tests.** `EndedCoflowTest.WatchWhoseResponseIsDelayedGetsOnlyTheEnding`, which failed without the fix. Script:
`history/watch_during_restart_reports_admitted`.
