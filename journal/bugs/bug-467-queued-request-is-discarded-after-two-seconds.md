# K467: Requests that waited 2 s at their lead were still discarded

Status: fixed
Severity: other

**Found by** the independent, model-run test of the gather fixes.

**Symptom.** On a slow link, a gather with large requests sent them again and missed.

**Cause.** The fix of K461 assumed that a sender reports queued bytes. Only senders of bulk coflows do.

**Fix.** An idle download is freed only while downloads take over half of the quota.

**Cost.** Requests whose cancellation was lost can hold half of the quota until their deadline.

**Tests.** `GatherRecoveryTest.RequestsThatWaitAtTheLeadAreSentOnce`. Script:
`gather/queued_request_is_discarded_after_two_seconds`.
