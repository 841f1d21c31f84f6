# K925: After a miss, releasing every flow by its id frees nothing

Status: partly fixed
Severity: other

Remaining: A restart of the receiver forgets the releases of flows that had not arrived, so the storage stays until they are repeated or the retention ends

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S9, R3, O1. The bytes stay and block a drain until the retention ends.

**Cause.** Only a sealed manifest counted as wholly released, and a flow that had not arrived has no entry that could record its release.

**Fix.** The holding of a failed coflow remembers which of its missing flows a `Release` has named, and is released with the last of its
listed flows.

**Cost.** That is kept in memory only. If the receiver restarts between those calls, or never had the list, the job must repeat them or
release without ids.

**Tests.** `EndedCoflowTest.ReleaseOfEachFlowFreesAMissedCoflow` fails without the fix. Script:
`history/released_flows_of_miss_block_drain`.
`store/restart_forgets_release_of_missing_flow` is expected to fail.
