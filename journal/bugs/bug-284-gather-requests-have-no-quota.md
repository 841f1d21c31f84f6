# K284: the requests of running gathers could exhaust their lead's memory

Status: fixed

Severity: crash

**Found by** reading the code, in the independent, model-run tests of release 0.5.0.

**Symptom**: A lead kept up to 8 MiB for each of 200,000 gathers.

**Cause**: It limited only the numbers of gathers and shards.

**Fix**: It refuses a user's new gather with `resource_exhausted` while that user's running ones hold 4 times
`memory_quota_bytes`.

**Cost**: A new limit, of 1 GiB by default.

**Tests**: `GatherTest.LeadLimitsTheRequestBytesOfItsRunningGathers`. It was not shown on a real daemon.
