# K1882: Stored coflows get the gathers of healthy leads shed

Status: fixed
Severity: failed queries

**Found by** counting frames on 2,000 daemons of 250 machines.

**Symptom** With `search`, 4.5% to 7.9% of the gathers with timeouts from 150 ms were shed, although at most 1.8% of the others were late.

**Cause** It was not the stored coflows, but the skew of `search`. Its busiest leads have enough samples to start a threshold. One of them on a slow machine took the queue before its own socket for an overload of all its hosts, and started the threshold that all leads share.

**Fix** That lead now publishes only its evidence, and the samples of other leads start the shared threshold or refute it. See [needless shedding](../needless-shedding.md#one-lead-shed-the-queries-of-all).

**Tests** `SheddingTest.LeadBehindASlowPathShedsNoQueryOfAnother`, and `OverloadControllerTest.LongQueueAtManyLeadsStartsTheSharedThresholdWithoutExpiries` for real overloads.
