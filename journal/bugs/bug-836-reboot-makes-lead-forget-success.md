# K836: A rebooted lead forgets a success long before the deadline

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S15. `retry_period` after the reboot, a host without flows gets `outcome_unknown`.

**Cause.** A final outcome has its deadline only on the lead's clock, and the time of the restart replaced it.

**Fix.** The lead records the time of the restart, and remembers the coflow for the whole timeout from then. The first fix omitted
coflows that ended only after the reboot.

**Cost.** Each reboot starts that period again, and writes one fact for each such coflow.

**Tests.** `LostClockTest.RebootedLeadRemembersASuccessUntilItsDeadline` and
`LostClockTest.CoflowThatFinishesLateWithoutItsDeadlineIsRememberedUntilThen`, which failed without the fix. Script:
`history/reboot_makes_lead_forget_success`.
