# K586: A dead lead's unfinished requests get other gathers demoted at an idle shard

Status: open
Severity: other

**Found by** the independent, model-run test of the fixes of gathers, shedding, restarts and memory.

**Symptom.** B14: a lead is killed while it sends 100 requests of 1 MB. Over 4.5 s later, 4 of 8 gathers of another
lead were demoted, although each needs 0.7 s of its 5 s. None was demoted if the requests were cancelled before the
kill.

**Cause.** Since the fix of K467, `RequestRouter::HandleDownloadTimeout` keeps stalled downloads until their deadline
while they take under half of the quota. The ingress port still plans their remaining bytes, which nobody sends.

**Tests.** Script: `gather/dead_lead_demotes_other_gathers`.
