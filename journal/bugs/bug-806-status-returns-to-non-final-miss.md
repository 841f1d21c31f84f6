# K806: While the lead is silent, `GetStatus` returns a non-final miss after the final outcome

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows, as a lead, and reproduced in the simulator.

**Symptom.** A job's watch has ended with `finished_late`. A later `GetStatus` on that host returns `missed` without it, as if the coflow still ran.

**Cause.** Once the lead counted as silent, `GetStatus` returned any miss that the host had heard of. With `finish_late`, a miss is not final.

**Fix.** Without a final outcome it then fails with `outcome_unknown`, as `Watch` and `Cancel` do.

**Cost.** `GetStatus` no longer reports such a miss while the lead is silent or has no record of the coflow.

**Tests.** `OutcomeTest.StatusOfASilentLeadDoesNotReturnToANonFinalMiss` fails without the fix. It has no script.
