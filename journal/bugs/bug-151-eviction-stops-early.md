# K151: Eviction stopped early, and replies were refused

Status: fixed

**Found by** the independent, model-run test of gathers.

**Symptom.** 14 of 100 replies failed with most of the quota evictable.

**Cause.** Eviction gave up after skipping 64 unfinished calls.

**Fix.** It skips one more call for each 512 bytes that it needs, so it has seen all calls before the last quarter of
the quota is used.

**Cost.** Work in proportion to the size of the reply.

**Tests.** `GatherRecoveryTest.EvictionPassesTheCallsOfADeadLead`. Script: `gather/eviction_stops_early`.
