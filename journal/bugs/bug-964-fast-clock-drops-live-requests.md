# K964: A shard with a fast clock drops the requests of running gathers

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** S25: a shard's clock ran 5% fast, and a lead mixed timeouts of 20 s and 20 ms. Then 19 of 19 gathers with a large request missed.

**Cause.** The fix of K113 drops a request whose sequence and deadline are within the highest of the expired calls. The fast host expired a long call
1 s early, so that deadline was still ahead on the lead's clock, while short calls advanced the sequence.

**Fix.** An expired call stays in the table, without its payload, for a further 18.2% of its timeout, by which the slowest lead has reached the deadline too. Only then does it count.

**Cost.** Each call takes its 2 KiB of the quota for that much longer. It can be evicted meanwhile.

**Tests.** `SenderTranscriptTest.FastClockTakesNoRunningGatherForExpired` fails without the fix. Script: `gather/fast_clock_drops_live_requests`.
