# K823: After `retry_period`, the lead reports a miss with empty `late_flows`

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S19. `GetStatus` on a lead that still has a holding of the coflow returns `missed`, and names no flow.

**Cause.** The status came from the holding, and the lead had forgotten the list.

**Fix.** The lead remembers a missed coflow for as long as its host has the holding.

**Cost.** A missed fan-in stays in the lead's table until `retry_period` after its release, by default about 14 s longer.

**Tests.** `EndedCoflowTest.LeadNamesTheLateFlowsForAsLongAsItReportsTheMiss`, which failed without the fix. Script:
`history/forgotten_miss_names_no_late_flow`.
