# K586: A dead lead's unfinished requests get other gathers demoted at an idle shard

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes of gathers, shedding, restarts and memory.

**Symptom.** B14: a lead is killed while it sends 100 requests of 1 MB. Over 4.5 s later, 4 of 8 gathers of another
lead were demoted, although each needs 0.7 s of its 5 s. None was demoted if the requests were cancelled before the
kill.

**Cause.** Since the fix of K467, `RequestRouter::HandleDownloadTimeout` keeps stalled downloads until their deadline
while they take under half of the quota. The ingress port still plans their remaining bytes, which nobody sends.

**Fix.** An ingress demand is *blocked* once all its missing flows are stalled or detached, and for 1 s no sender has
delivered bytes or reported them as queued. The plan gives a pending, blocked job no time, protection or admission. The
job keeps its class and its bytes, and is planned again when data arrives. This also covers a lead that has restarted,
and stored coflows. K680 is the same mistake at the egress port.

**Cost.** The dead peer's bytes still count for the first second, and those of an admitted coflow until its deadline.
A coflow whose peer returns after over 1 s can find that others have been admitted in its time.

**Tests.** `IdlePortTest.RequestsOfADeadLeadDemoteNoBulkGather`, `RequestsOfADeadLeadDemoteNoQuery`,
`RequestsOfARestartedLeadDemoteNoGather` and `RequestsOfAPausedLeadArriveAfterItResumes`. Script:
`gather/dead_lead_demotes_other_gathers`.
