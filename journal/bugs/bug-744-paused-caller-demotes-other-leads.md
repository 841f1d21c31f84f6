# K744: Unsent replies for a suspended job get another lead's gathers demoted at an idle shard

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes to planned restarts, the clients and Dask.

**Symptom.** B14: a job with 200 gathers of 1 MB gets `SIGSTOP`. In the last 9 s before their deadline, 1 to 4 of 10 gathers
of another lead were demoted, although each needs 0.7 s of its 5 s. That happened in 5 of 8 runs on a loaded machine,
and in none of 5 without a suspended job.

**Cause.** The lead withholds its grants (K460) but still sends datagrams. So `OutboundGroup::IsBlocked` was false, and the shard's
egress port planned the replies, as in K680. The lead's ingress port planned them too, and demoted the gathers of its other clients.

**Fix.** At an egress port, a demand that is not bulk is blocked once it has had nothing to send for 1 s, whatever the reason. That also covers a lost
cancellation and a lead of 0.5.0. At the ingress port, the gather of a slow client is blocked.

**Cost.** A gather that waits for its turn at a busy lead for over 1 s is missing from its senders' plans until the next grant. A conflict at a sender is then found later.

**Tests.** `IdlePortTest.RepliesForASlowCallerDemoteNoGatherOfAnotherLead` and `...OfTheSameLead`, which failed without the fix.
Script: `gather/paused_caller_demotes_other_leads`, which held in 3 of 3 runs.
