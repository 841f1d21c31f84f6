# K862: One user's repeated `Open` fills the table of those that wait for the witnesses

Status: fixed
Severity: other

**Found by** reading the code, in the independent, model-run tests; reproduced in the simulator only.

**Symptom.** R2: while the lead's witnesses are paused, one user repeats an `Open`. Another user's `Open` then fails with
`resource_exhausted`.

**Cause.** `Lead::waiting_opens_` had only a total limit.

**Fix.** `user_quota_share` applies to it.

**Cost.** One user reaches that limit at three quarters of its earlier value.

**Tests.** `UserShareTest.OpensThatWaitForWitnesses`, which failed without the fix.
