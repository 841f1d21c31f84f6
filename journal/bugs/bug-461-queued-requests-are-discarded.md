# K461: Requests that only waited at their lead were discarded

Status: fixed
Severity: other

**Found by** the independent, model-run test of the gather fixes.

**Symptom.** One gather with 8 requests of 1 MB missed 20 s on a link of 10 Mbps. The first fix of K150 caused this.

**Cause.** A download was freed after 500 ms without new bytes, although they were only queued.

**Fix.** Any frame of the sender keeps it, and the timeout is 2 s. That was not enough; see K467.

**Cost.** A request whose cancellation is lost holds its quota for up to 4 s.

**Tests.** `GatherRecoveryTest.RequestsThatWaitAtTheLeadAreSentOnce`. Script: `gather/queued_requests_are_discarded`.
