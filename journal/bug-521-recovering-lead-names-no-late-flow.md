# K521: Just after a restart, a lead that is also the receiver names no absent flow of most missed coflows

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S19, and `docs/api.md`: "After a restart of the lead, `late_flows` names every flow of a missed bulk coflow". It is what remains of K483.
A lead receives 30 bulk coflows of 400 flows, which miss. A `GetStatus` of each reaches the restarted daemon before its catch-up ends.
20 of the 30 return `missed` with empty `late_flows`. Calls 3 s later name every flow.

**Cause.** `HandleCaughtUp` starts the lead's recovery and `LoadHoldings` together, and each works in slices. The loader is faster, because it counts only
the flows that arrived. `PropagateChanges` merges a loaded holding's outcome into the view, and `Watchers::MakeUpdate` calls `Lead::ListLateFlows`
before `RestoreCoflow` has reached that key.

**Tests.** `history/recovering_lead_names_no_late_flow`.
