# K870: Cancelled requests for several shards of one host hold its quota

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** R5: 400 cancelled gathers left 202 MB of arriving requests on an idle host, which refused that user's new ones.

**Cause.** The fix of K150 freed only a request with one target.

**Fix.** A cancellation removes its targets from the arriving requests, and a request without a target is freed.

**Cost.** None.

**Tests.** `GatherIsolationTest.CancelledRequestsForSeveralShardsFreeTheQuota`, which failed without the fix. Script:
`gather/cancelled_shared_requests_hold_quota`.
