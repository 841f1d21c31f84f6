# K1844: Every outage adds second copies for good, so a rolling reboot fills the quota

Status: fixed
Severity: other

**Found by** the independent, model-run test at the limits.

**Symptom.** Promises O10 and R2. After one reboot of each of four racks, each flow had 3.6 second copies, and 12 of 12 new coflows failed.

**Cause.** Only a release freed the copy of a replaced holder, or a mirror. The next outage mirrored those too.

**Fix.** After an outage, each host asks the receivers which of its copies are surplus. See [Returning to exactly two
copies](../repair-convergence.md).

**Cost.** One new frame, and one small query for each copy after an outage and every 5 minutes. A copy stays while its host, the receiver or the
holder runs 0.7.0.

**Tests.** `RepairConvergenceTest.RollingRebootsOfEveryRackLeaveTwoCopies` and the four tests after it, `fleet/rolling_reboot_fills_copy_quota`.
