# K1901: After a partition, a coflow is missed seconds before its deadline

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of a fleet.

**Symptom.** A lead was cut off while its job released 50 coflows. 20 s after the heal, it gave up on a coflow 2 s before the deadline.

**Cause.** The lead keeps the latency of a commit free before the deadline. Each sample could raise that estimate by three eighths, so 50 commits that one outage had delayed raised it to seconds, and an idle host never lowered it.

**Fix.** A sample is limited to four times the estimate at its start. After an idle second, the first sample also caps the estimate at four times its latency. The latency of a sync had the same mistake, and shares the code.

**Tests.** `CommitLatencyTest`, `LatencyEstimateTest`. Script: `fleet/partition_makes_later_coflow_miss_early`.
