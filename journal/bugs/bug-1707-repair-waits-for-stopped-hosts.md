# K1707: While most listed hosts are down, some second copies are never rebuilt

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of stored coflows.

**Symptom.** Promises S3 and S4. With 12 of 96 listed hosts running, a few flows still had one copy 90 s after their holder's loss.

**Cause.** Each silent candidate became the monitored holder. Its silence started the search again from the same hash choice.

**Fix.** A search keeps its position, tries the links that respond first, and does not wait for a silent host that has granted nothing. See [Returning
to exactly two copies](../repair-convergence.md).

**Tests.** `RepairConvergenceTest.RepairFindsTheFewRunningHosts`, `history/repair_waits_for_stopped_hosts`.
