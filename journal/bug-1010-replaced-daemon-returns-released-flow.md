# K1010: A daemon that another has replaced returns a flow that its replacement has released

Status: open, partly fixed
Severity: wrong answer

**Found by** reading the code, and reproduced on 0.6.0 by a model-run review.

**Symptom.** An operator starts a second daemon with the id of a paused one, and a job releases a flow there. The first daemon resumes, and a `Read` on it returns that flow.
The bytes are right, and nothing is lost.

**Cause.** A `Read` used only the daemon's own table, and a daemon learned of its replacement only at its next heartbeat.

**Fix.** A [read lease](read-lease.md). A replaced daemon that reaches its witnesses now fails the `Read` with `unavailable`.

**Still open.** A daemon whose witnesses do not respond within `outcome_timeout` serves the `Read`. It cannot tell their outage from its replacement,
and the alternative is to fail every `Read` during such an outage. Until that is decided, stop a daemon for good before you replace it.

**Tests.** `DuplicateDaemonTest.ReplacedDaemonReturnsNoFlowThatItsReplacementHasReleased`. Scripts: `operations/replaced_daemon_returns_released_flow` holds, and
`operations/isolated_replaced_daemon_returns_released_flow` is expected to fail.
