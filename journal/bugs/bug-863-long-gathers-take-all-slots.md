# K863: One user's long gathers keep urgent gathers and other users out of the plan

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** R8, R9: beside 280 feasible gathers with a timeout of 60 s, 23 of another user's 60 gathers of 100 bytes missed.

**Cause.** All gathers of a lead shared 256 slots in the ingress plan, which became free only when a gather ended.

**Fix.** A full plan still takes a gather that is among the 64 most urgent of its user, up to 320 gathers for each user.

**Cost.** A plan can be longer by 64 gathers for each user.

**Tests.** `GatherIsolationTest.UrgentGatherDoesNotWaitForASlot` and `OtherUserDoesNotWaitForASlot`, which failed without the fix.
Script: `gather/long_gathers_block_other_users`.
