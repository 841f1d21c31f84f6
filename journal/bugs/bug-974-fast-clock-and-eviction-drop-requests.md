# K974: A shard with a fast clock and a full table drops the requests of running gathers

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** S25; caused by the fix of K970. A shard's clock ran 5% fast, and it evicted calls just after they had expired. 19 of 19 gathers with a large request missed.

**Cause.** As in K964, `ExpiredCalls` combined the deadline of a long call, which the lead had not reached, with the sequence of a later, short one.

**Fix.** It keeps up to 15 pairs of a sequence and a deadline for each lead, and drops a request only if one pair covers both. Beyond that it merges the two with the earliest deadlines, so it still covers every expired call.

**Cost.** Up to 256 bytes for each lead.

**Tests.** `EvictingSenderTranscriptTest.FastClockTakesNoRunningGatherForExpired` fails without the fix; `ExpiredCallsTest`. Script: `gather/fast_clock_and_eviction_drop_requests`.
