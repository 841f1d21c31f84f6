# K2064: A version of weight 0 answers while the other awaits its renewal

Status: fixed
Severity: wrong answer

**Found by** an independent, model-run test of the fixes for absent shards, versions and Dask.

**How it showed.** The process of `v1` renews 0.3 s after its daemon has restarted. Meanwhile `v2`, of weight 0, answers the gathers that name no version. 0.7.0 has it too.

**Cause.** The choice of a version ignores the awaited registrations.

**Fix.** If no live version has a weight, and an awaited one has, the shards are `unavailable`. Cost: if its processes have ended with their daemon, a version of weight 0 takes over only after 30 s.

**Tests.** `AbsenceTest.VersionOfWeightZeroDoesNotReplaceAnAwaitedOne`. Script: `operations/restart_gives_queries_to_version_of_weight_zero`.
