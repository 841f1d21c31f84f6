# K460: The gathers of one paused caller blocked all others of their lead

Status: fixed
Severity: other

**Found by** the independent, model-run test of the gather fixes.

**Symptom.** With over 256 gathers of a stopped job, other users' gathers missed. The fix of K72 caused this.

**Cause.** A gather that gets no grants for its slow caller kept its slot in the plan.

**Fix.** It leaves the plan, and returns when the caller has caught up.

**Cost.** None.

**Tests.** `GatherRecoveryTest.GathersOfASlowCallerDoNotBlockTheirLead`. Script: `gather/paused_caller_blocks_lead`.
