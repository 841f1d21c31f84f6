# K73: After hosts were added, a reboot of the lead missed a 1 h coflow at once

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom**: The coflow was `missed` 14 s into its timeout. Reboots of all hosts in turn had the same effect.

**Cause**: The deadline was recorded on the clocks of the witnesses at the time of a status change. After those were
replaced or had rebooted, no present clock had it.

**Fix**: The fact log reports each change of its witnesses' clocks, and the lead then records the deadlines of its
running bulk coflows again.

**Cost**: Two commits for each such coflow at a change, repeated at doubling intervals until the new clock's rate is
known.

**Tests**: `LeadRecoveryTest.DeadlineSurvivesARebootAfterTheWitnessesWereReplaced`,
`LeadRecoveryTest.RollingRebootsKeepTheDeadline`; `tests/reproductions/status/lead_reboot_after_cluster_growth.py`.
