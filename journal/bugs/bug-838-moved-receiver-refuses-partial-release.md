# K838: A `Release` of single flows on a moved receiver fails with "lead is silent"

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes of facts and witnesses, once; reproduced in the simulator.

**Symptom.** With `finish_late`, the call fails with `outcome_unknown` although the lead runs.

**Cause.** The check for flows that can still arrive ignored the move.

**Fix.** No flow can arrive at a moved receiver, so the call succeeds.

**Cost.** None.

**Tests.** `EndedCoflowTest.MovedReceiverReleasesSingleFlows`, which failed without the fix.
