# K16: Each reboot of the lead moved a bulk deadline earlier by 18% of the time left

Status: fixed

**Found by** the checks of release 0.5.0.

**Symptom**: A plain restart after a reboot, or later reboots of the witnesses, made a coflow miss early although all
clocks had the same rate.

**Cause**: After a reboot the witnesses' clocks define the deadline. The lead recorded it on its new clock, and on new
witnesses' clocks, less the largest possible drift. The next incarnation preferred that value.

**Fix**: `DeadlineRecord` measures the drift against each witness, and subtracts only that and its uncertainty. A
restarted lead uses the witnesses' values again unless its own is exact or later.

**What cannot be fixed**: A reboot that follows another within seconds leaves no time to measure a rate. The deadline
must then err on one side, and it errs early: by 20 ms divided by the time of measurement, and at most by 18%.

**Cost**: About ten pairs of commits for each running bulk coflow in the 20 s after a reboot.

**Tests**: `LeadRecoveryTest.RestartAfterARebootKeepsTheDeadline`, `LeadRecoveryTest.RollingRebootsKeepTheDeadline`.
