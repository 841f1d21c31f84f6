# K331: During the lead's recovery, `Open` with another list succeeded

Status: fixed

Severity: wrong answer

**Found by** reading the code, in the independent, model-run test of statuses, and reproduced in the simulator.

**Symptom**: The call succeeded instead of failing with `conflict`, and the coflow ran with its first list.

**Cause**: The lead replied before it had restored the coflow.

**Fix**: The call waits for the recovery. The watch of an `OpenAsync` starts at once, and fails at a conflict.

**Tests**: `LeadRecoveryTest.OpenWithAnotherListFailsDuringTheRecovery`.
