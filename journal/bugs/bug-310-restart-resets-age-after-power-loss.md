# K310: After a reboot, every restart of the daemon reset the age of a coflow

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of operations.

**Symptom**: A retention never ended, and `prune --older-than` never matched, while the daemon kept restarting.

**Cause**: The receiver's fact had the end of the coflow only on the clock from before the reboot. Each start took the
present time instead.

**Fix**: The first start after a reboot writes the fact again, with the new clock. The reboot itself still restarts the
age, which errs late.

**Cost**: One fact for each unreleased coflow after a reboot.

**Tests**: `HolderListingTest.RestartAfterARebootKeepsTheAge`;
`tests/reproductions/operations/restart_resets_age_after_power_loss.py`.
