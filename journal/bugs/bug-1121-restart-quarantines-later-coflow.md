# K1121: A restart quarantines a bulk coflow from just after `coflow recover`

Status: fixed
Severity: other

**Found by** reading the code, and reproduced in the simulator.

**Symptom.** A bulk coflow starts soon after its receiver's recovery. The receiver restarts a minute later, and the completed coflow is quarantined.

**Cause.** The receiver estimates a coflow's start from its age, with a tolerance of 20% for the clocks, and repeated that estimate at each start.

**Fix.** The recovery's fact keeps, for each lead, the earliest start that was shown to be later, on that lead's clock. The fact has room for 20 incarnations of leads, and the others still use the estimate.

**Tests.** `QuarantineTest.BulkCoflowFromJustAfterTheRecoveryIsNotQuarantinedByARestart`.
