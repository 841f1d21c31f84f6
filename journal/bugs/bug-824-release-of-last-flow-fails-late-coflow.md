# K824: The release of a receiver's last single flow fails a `finish_late` coflow

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S20. While the lead is down, a job releases each flow of one receiver by its id. After the lead's restart the coflow
fails as refused.

**Cause.** The last id released the whole holding, and a released holding refuses the list.

**Fix.** A holding that was sealed before its release keeps a view, which reports it as synced to each incarnation of the lead.
The first fix deferred the release until the outcome, which blocked drains and kept the storage.

**Cost.** That view queries a silent lead for as long as the coflow can run.

**Tests.** `EndedCoflowTest.ReleasesOfAllSingleFlowsLetTheCoflowFinishLate`, which failed without the fix. Scripts:
`history/release_of_last_flow_fails_late_coflow`, `history/released_late_flows_block_drain`.
