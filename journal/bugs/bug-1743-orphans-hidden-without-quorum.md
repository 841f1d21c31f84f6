# K1743: A host without a quorum reports that it has no orphans

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the operator's procedures.

**Symptom.** `orphans list` printed 0 orphans and `doctor` was `ok`, until the quorum returned.

**Cause.** Only the catch-up shows which received flows are orphans, and nothing reported that it was pending.

**Fix.** Until then the host counts as under [review](../orphan-review.md): the commands fail with `unavailable`, and `doctor` warns.

**Tests.** `OrphanTest.HostWithoutAQuorumReportsThatItsListIsIncomplete`, `CliRemedyTest.OrphanCommandsFailWhileAHostWithFlowsHasNoQuorum`. Script: `operations/orphans_hidden_without_quorum`.
