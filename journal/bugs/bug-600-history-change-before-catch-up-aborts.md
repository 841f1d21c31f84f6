# K600: A host that finds another history during its first catch-up aborts

Status: fixed
Severity: crash

**Found by** a model's review of `FactLog`, and reproduced in the simulator.

**Symptom.** `invariant failed: state_ != CatchUpState::kMerging || claims_.contains(...)`, when a running coflow writes its first fact.

**Cause.** The end of a merge clears the claims, and a change of the history starts another merge. Writes renewed their claims only if the host
had caught up, which is one commit later.

**Fix.** They do so from the end of the first merge.

**Cost.** None.

**Tests.** `QuorumTest.HistoryChangeBeforeTheFirstCatchUpKeepsARunningCoflow`.
