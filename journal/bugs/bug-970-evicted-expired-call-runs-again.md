# K970: An expired call that is evicted runs again after its deadline

Status: fixed
Severity: other

**Found by** the independent, model-run test of the latest fixes.

**Symptom.** G6; caused by the fix of K964. With `max_coflow_count` of 52, delayed retries ran 4 of 20 handlers again at a shard that had been paused.

**Cause.** An expired call was recorded for K113 only at the end of its added time, and not if it was evicted before.

**Fix.** It is recorded whenever it is freed.

**Cost.** It caused K974.

**Tests.** `EvictingSenderTranscriptTest.ExpiredCallDoesNotRunAgainAfterItsEviction` fails without the fix. Script: `gather/expired_call_is_evicted_and_runs_again`.
