# K150: Requests of cancelled gathers held a shard's quota

Status: fixed

**Found by** the independent, model-run test of gathers.

**Symptom.** An idle shard refused every large request for up to 60 s.

**Cause.** Only its completion or its deadline freed a download.

**Fix.** A cancellation frees it, and so do 2 s without a frame while its granted bytes do not arrive and over half of the quota is in use.

**Cost.** After a longer interruption the request is sent again from its start.

**Tests.** `GatherRecoveryTest.RequestsOfCancelledGathersFreeTheQuota`. Script:
`gather/cancelled_requests_hold_quota`.
