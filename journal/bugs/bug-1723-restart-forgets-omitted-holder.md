# K1723: After a restart, `Read` gives `data_loss` for a flow that an omitted holder has

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** Promise S6. A receiver loses its disk while a holder is down, and the holder's entry is deleted. `Read` gives `unavailable`, but
`data_loss` after a release and a restart. The same happened if the receiver lost its disk while it replaced an omitted holder.

**Cause.** The manifest forgot the holder: when the flow was marked as lost, or as soon as a successor was chosen.

**Fix.** A lost flow keeps its holder, which is no longer monitored. A sealed manifest names a successor only once that has the copy.

**Cost.** After a restart, a lost flow gives `unavailable` until its omitted holder is listed again or declared removed, even if that had denied
having it.

**Tests.** `RepairConvergenceTest.RestartKeepsTheOmittedHolderOfALostFlow`,
`RepairConvergenceTest.ManifestKeepsAnOmittedHolderUntilItsSuccessorHasTheCopy`, `history/restart_forgets_omitted_holder`.
