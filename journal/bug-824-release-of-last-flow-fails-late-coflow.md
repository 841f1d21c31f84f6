# K824: The release of a receiver's last single flow fails a `finish_late` coflow

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S20. While the lead is down, a job releases each flow of one receiver by its id. After the lead's restart the coflow
fails as refused.

**Cause.** The last id released the whole holding, and a released holding refuses the list.

**Fix.** A holding of a `finish_late` coflow stays sealed until it has an outcome, and is released then.

**Cost.** Its storage is freed only then.

**Tests.** `EndedCoflowTest.ReleasesOfAllSingleFlowsLetTheCoflowFinishLate`, which failed without the fix. Script:
`history/release_of_last_flow_fails_late_coflow`.
