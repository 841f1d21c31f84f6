# K332: `late_flows` of a missed bulk coflow was empty after a restart of the lead

Status: fixed

Severity: wrong answer

**Found by** reading the code, in the independent, model-run test of statuses, and reproduced in the simulator.

**Symptom**: The status suggested that no flow was absent.

**Cause**: The lead dropped the list at the miss, and ignored that of a repeated `Open`.

**Fix**: The list stays in the facts for as long as the status. A restarted lead has no reports, so it names every flow,
as for any receiver that has not reported. A short coflow writes no list, and gets it from a repeated `Open`.

**Tests**: `LeadRecoveryTest.MissedCoflowNamesItsLateFlowsAfterARestart`.
