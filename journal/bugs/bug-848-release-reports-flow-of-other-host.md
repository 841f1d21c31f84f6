# K848: `coflow release --only` reported the release of a flow that the host had never had

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** It exited with 0, while the flow stayed at its receiver.

**Cause.** The library's `Release` ignores such ids, and the check of K260 covered only the whole coflow.

**Fix.** The message of a `Read` tells such a flow of a successful coflow from a released one. The command reads the
flows first, releases those that the host has, and exits with `not_found`. A repeated release still succeeds.

**Cost.** One `Read`, which an extra id fails before it transfers any payload (`clients/release_only_reads_flows`). With a daemon of 0.5.0, or once the host has released all its flows,
it cannot tell. It then succeeds, and says only that the host has none of them.

**Tests.** `test_release_does_not_report_a_flow_that_the_host_has_never_had`. Script:
`operations/release_reports_flow_of_other_host`.
