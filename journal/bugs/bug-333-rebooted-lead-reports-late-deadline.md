# K333: After a reboot, the lead reported a later deadline than the true one

Status: fixed

Severity: wrong answer

**Found by** reading the code, in the independent, model-run test of statuses, and reproduced in the simulator.

**Symptom**: With a slower clock after the reboot, `GetStatus` on the lead's host gave a deadline that was seconds late.

**Cause**: The lead corrects such a deadline as it approaches. Other hosts allowed for that, and its own host did not.

**Fix**: The lead's host subtracts the same allowance unless the deadline is still on its first clock. A listing omits a
deadline that no clock has kept.

**Tests**: `LeadRecoveryTest.RebootedLeadReportsNoLaterDeadlineThanTheTrueOne`.
