# K483: Just after a restart, the lead's final status of a wide missed coflow names no absent flow

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S19. This remains of K332. A bulk coflow of 5,000 or more flows misses, and no flow was sent. A `GetStatus` that is pending
while the lead restarts returns `missed` with empty `late_flows`, in every run. A second later the same call names every flow.
`docs/api.md` says that `late_flows` names every flow of a missed bulk coflow after a restart. Lists of 500 and 2,000 flows held.

**Cause.** `Lead::RestoreCoflow` creates the finished coflow at once, and rebuilds its list in slices of 1,024 through `StartOpen`.
`RecoverSlice` reports the end of the recovery without waiting for those operations, so waiting requests see an empty list.

**Tests.** `history/restarted_lead_names_no_late_flow`.
