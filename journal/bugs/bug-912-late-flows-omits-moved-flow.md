# K912: `late_flows` omits a moved flow that was never sent

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S19. With a one-way partition from the lead to the target of a move, the miss does not name the moved flow.

**Cause.** The target reported its late flows against its list from before the move, and the lead applied that to the longer list.

**Fix.** That Report has the length of the list after the last move. The lead ignores it from a target with another length.

**Cost.** All flows of such a target count as late, as do those of a target that runs 0.5.0.

**Tests.** `EndedCoflowTest.MissNamesAMovedFlowThatItsTargetNeverHeardOf`, which failed without the fix, and
`history/late_flows_omits_moved_flow`.
