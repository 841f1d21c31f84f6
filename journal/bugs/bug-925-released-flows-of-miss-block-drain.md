# K925: After a miss, releasing every flow by its id frees nothing

Status: partly fixed
Severity: other

Remaining: If the receiver lacks the list of the missing flows, as after the loss of its disk, releases by id end no missed coflow before its retention

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S9, R3, O1. The bytes stay and block a drain until the retention ends.

**Cause.** Only a sealed manifest counted as wholly released, and a flow that had not arrived has no entry that could record its release.

**Fix.** The holding of a failed coflow logs which of its missing flows a `Release` has named, and is released with the last of its
listed flows.

**Cost.** A new record type, 21. The list of the missing flows is only on the receiver's disk. Without it, the job must release without ids.

**Tests.** `EndedCoflowTest.ReleaseOfEachFlowFreesAMissedCoflow` and `.ReleaseOfAMissingFlowSurvivesARestart` fail without the fix. Scripts:
`history/released_flows_of_miss_block_drain` and `store/restart_forgets_release_of_missing_flow`.
`store/disk_loss_forgets_release_of_missing_flow` is expected to fail.
