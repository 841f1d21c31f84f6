# K1845: Surplus copies block a later repair, and acknowledged flows are lost

Status: fixed
Severity: lost data

**Found by** the independent, model-run test at the limits.

**Symptom.** Promises S3, S4 and B4. After six rack reboots, second copies took the whole quota for flows of 30% of it. Every host refused a rebuild,
and a disk loss 60 s later lost the flows.

**Cause.** That of K1844.

**Fix.** That of K1844.

**Tests.** `RepairConvergenceTest.RollingRebootsOfEveryRackLeaveTwoCopies`, `fleet/surplus_copies_block_repair`.
