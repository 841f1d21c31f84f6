# K445: Drains exit with 0 although their hosts have the only record of a lost lead's success

Status: open
Severity: lost data

**Found by** the independent, model-run test of operations.

**Symptom.** O1, S10, B4. A coflow completes while one of its receivers is down. The lead is lost and declared removed. Its witnesses
are then drained and removed in turn, each with exit status 0 and all gauges at 0. The receiver returns seconds later with its disk, and
`Read` is `outcome_unknown` for good. `allow_unknown_status` still delivers the bytes, as in K7, of which this remains.

**Cause.** The fix of K7 depends on the replicas of a removed lead. `Witness::IsNeeded` is false for a removed owner, and no deputy runs for
one, so a drain neither waits for those replicas nor hands them over. By the code, nothing rebuilds them after a disk loss either.

**Tests.** `operations/drains_discard_success_of_lost_lead`.
