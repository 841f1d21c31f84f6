# K1727: When a release's record expires, the lead names its own delivered flow as missing

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** Promise S8. A fan-in misses although every flow has arrived. About 60 s after the release, `Read` on the lead names the flow as missing
for 3 s.

**Cause.** Without a report the lead counts every flow as late, and `Read` took that list for evidence once the holding had expired.

**Fix.** `Read` no longer takes `late_flows` for evidence. The lead's own incarnation trusts the absence of a record for the whole `retry_period`,
which its clock measures exactly. A receiver that has all of its flows at the miss also reports an empty list, so `late_flows` ignores second copies.

**Tests.** `MissingFlowTest.LeadDoesNotNameItsOwnReleasedFlow`, `RevokedReportTest.FlowThatLacksOnlyItsSecondCopyIsNotLate`,
`history/expired_release_names_flow_missing`.
