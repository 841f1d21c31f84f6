# K1010: A daemon that another has replaced returns a flow that its replacement has released

Status: fixed
Severity: wrong answer

**Found by** reading the code, and reproduced on 0.6.0 by a model-run review.

**Symptom.** An operator starts a second daemon with the id of a paused one, and a job releases a flow there. The first daemon resumes, and a `Read` on it returns that flow.
If it is cut off from its witnesses, it also lists the released coflow, reports a bulk coflow that its replacement has completed as `missed`,
and confirms the release of a flow that only its replacement has.

**Cause.** These answers used only the daemon's own table. A first fix added a lease, but still answered once the witnesses had been silent for `outcome_timeout`.

**Fix.** Each of them waits for the [read barrier](../read-lease.md), and fails with `unavailable` without it. `coflow recover` on the first daemon refuses if a voter's set names another directory.

**Tests.** `DuplicateDaemonTest.ReplacedDaemonReturnsNoFlowThatItsReplacementHasReleased` and `IsolatedDaemonTest`. Scripts: `operations/replaced_daemon_returns_released_flow` and
`operations/isolated_replaced_daemon_returns_released_flow`.
