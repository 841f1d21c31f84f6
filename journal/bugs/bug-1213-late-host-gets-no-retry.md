# K1213: A host that once answered late gets no retry

Status: fixed
Severity: other

**Found by** an independent, model-run test on real daemons, before the release.

**Symptom.** After a shard's host had been paused for 1 s, one lost request made a gather of 1.5 s miss without a retry. In 0.6.0 it completes.

**Cause.** A retry waited for twice the host's delay in the outlier table, whatever the timeout.

**Fix.** That wait is at most 200 ms or an eighth of the timeout, for a retry and for a failover. So is the wait for the lead's own model of delays, unless the round trip needs more. A lower limit for short timeouts would send a slow host over 5% more datagrams.

**Tests.** `FailoverTest.LostRequestToAHostThatWasVeryLateIsRepeated` and `tests/reproductions/gather/late_host_gets_no_retry.py`.
