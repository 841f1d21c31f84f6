# K1792: A planned restart refuses gathers by host whose replicas are joiners

Status: fixed
Severity: other

**Found by** the independent, model-run check of the clients' record under load.

**Symptom.** About 15 gathers for each restart failed with "not in the cluster".

**Cause.** As K1771: a listed host knows the joiners only from its directory.

**Fix.** As K1771.

**Tests.** `AbsenceTest.GatherByHostWaitsForTheRecordsOfItsHosts`. Script: `gather/restart_refuses_gathers_to_joiners`.
