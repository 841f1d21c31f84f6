# K106: A gather that was demoted in a burst never resumed

Status: fixed

**Found by** the independent, model-run test of gathers.

**Symptom.** Up to 163 of 2,000 gathers sat on an idle port until their deadline.

**Cause.** A demoted gather leaves a plan that is over half full, and nothing polled it when there was room again.

**Fix.** The lead keeps those gathers in a queue by deadline, and readmits them below half.

**Cost.** None.

**Tests.** `GatherRecoveryTest.DemotedGathersResumeAfterABurst`. Script: `gather/demoted_gather_never_resumes`.
