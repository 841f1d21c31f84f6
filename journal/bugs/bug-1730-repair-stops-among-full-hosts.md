# K1730: Among full disks, a repair restarts whenever it reaches the lost holder

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of stored coflows.

**Symptom.** Promises S3 and S4. One of 32 hosts has space, and a holder is lost. After 60 s, up to 4 of 20 flows have one copy.

**Cause.** That of K1707. The walk of the hash order also stopped for good before five consecutive lost links.

**Fix.** That of K1707. The walk skips every host that is known to be silent. See [Returning to exactly two copies](../repair-convergence.md).

**Tests.** `RepairConvergenceTest.RepairGetsPastTheLostHolderToTheOnlyHostWithSpace`, `history/repair_stops_among_full_hosts`.
