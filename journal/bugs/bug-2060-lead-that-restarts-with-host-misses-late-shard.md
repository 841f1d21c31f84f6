# K2060: A lead that restarts together with a host reports its late shard as absent

Status: fixed
Severity: wrong answer

**Found by** an independent, model-run test of the fixes for absent shards, versions and Dask.

**How it showed.** Three listed hosts restart together while two joiners keep running. A restarted lead answers `not_found` until the process renews: in about 1 of 100 restarts, and more often with lost datagrams. 0.7.0 has it too.

**Cause.** The loading lead gets the host's new record first, and then loads from a host that has only the earlier one and so awaits nothing yet. `Directory::HandleFrame` dropped that record
if the new one outranked it. The first simulated attempts passed, because a new record starts with a lower sequence.

**Fix.** Until it has loaded, a host awaits the registrations of every record of an earlier incarnation, as it does if the two records arrive in the other order.

**Tests.** `AbsenceTest.LeadThatLoadsAnEarlierIncarnationAfterTheNewOneAwaitsItsRenewals`. Script: `operations/lead_that_restarts_with_host_misses_late_shard`.
