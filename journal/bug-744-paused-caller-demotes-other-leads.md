# K744: Unsent replies for a suspended job get another lead's gathers demoted at an idle shard

Status: open
Severity: other

**Found by** the independent, model-run test of the fixes to planned restarts, the clients and Dask.

**Symptom.** B14: a job with 200 gathers of 1 MB gets `SIGSTOP`. In the last 9 s before their deadline, 1 to 4 of 10 gathers
of another lead were demoted, although each needs 0.7 s of its 5 s. That happened in 5 of 8 runs on a loaded machine,
and in none of 5 without a suspended job.

**Cause.** Probable, from reading the code: the lead withholds its grants (K460) but still sends datagrams. So
`OutboundGroup::IsBlocked` is false, and the shard's egress port plans the replies, as in K680.

**Tests.** Script: `gather/paused_caller_demotes_other_leads`. It does not fail in every run.
