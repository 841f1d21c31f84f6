# K1705: After a receiver's crash, `Read` of a missed coflow names a delivered flow as missing

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** Promises S8 and S19. `Read` returns a flow of a missed coflow. After a crash or the loss of the disk, it names that flow as missing.

**Cause.** `Read` answered before the manifest of the miss was committed, and a host without a record takes the flows of a recent miss for missing. An
entry of a manifest without its bytes was listed as missing too.

**Fix.** `Read` commits that manifest before it returns a flow. An entry without its bytes gives `outcome_unknown`. Distrusting every incarnation that
is younger than the coflow would have been simpler, but a receiver that was down could then name no flow, and a crash would still lose the delivered
ones.

With `finish_late`, `allow_unknown_status` also delivers flows of an open manifest, which has no fact. So there, only an incarnation that is older than the coflow
trusts the absence of a record. [K1953](bug-1953-read-without-status-then-missing.md) was the remainder.

**Cost.** The first `Read` of a missed coflow waits for one commit.

**Tests.** `MissingFlowTest.DeliveredFlowIsReadableAfterACrash`, `MissingFlowTest.DeliveredFlowIsNotMissingOnAnEmptyDisk`,
`MissingFlowTest.FlowThatWasReadWithoutAStatusIsNotMissing`,
`history/crash_reports_delivered_flow_as_missing`.
