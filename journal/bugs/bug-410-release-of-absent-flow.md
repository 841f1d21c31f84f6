# K410: A `Release` of a flow that had not arrived succeeded, and the flow was delivered later

Status: fixed

Severity: wrong answer

**Found by** the independent, model-run test of the core.

**Symptom**: While the lead of a `finish_late` coflow was silent, the job released a flow that the receiver did not have
yet. `Read` later returned it.

**Cause**: Only an entry of the manifest records a release, and an id without one was skipped.

**Fix**: While the flow can still arrive, that `Release` fails with `outcome_unknown` and releases nothing.

**Tests**: `OutcomeTest.ReleaseOfAFlowThatCanStillArriveFailsUntilTheEnd`. Script:
`tests/reproductions/history/release_of_absent_flow_is_ignored.py`.
