# K981: After a disk stall of 55 s, a host refused every coflow until its restart

Status: fixed
Severity: other

**Found by** the independent, model-run test of the store and gathers.

**Symptom.** O25. All reads had returned, but each coflow failed with "4 reads of stored flows have not returned".

**Cause.** The fix of K224 reported the stall as a loss of state, which only a restart ends.

**Fix.** The scrubber sets that failure in each tick, from the reads that are still unfinished.

**Cost.** None.

**Tests.** `StalledScrubTest.DiskFailureEndsWhenTheReadsReturn`, which fails without the fix. Script:
`store/stalled_reads_fail_disk_permanently`.
