# K1901: After a short partition, a healthy lead reports later coflows as missed seconds before their deadline

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the core.

**Promise** `missed` with the reason `deadline` means that the deadline has passed (`docs/concepts.md`), and coflows succeed as soon as an outage ends (`docs/guarantees.md#field-failures`).

**Symptom** A lead is cut off for 5 s, during which its job releases 50 coflows. 20 s after the heal, the cluster is idle and repaired, and the lead opens a coflow with a timeout of 16 s.
It is `missed (deadline)` 2.0 s before its deadline. The `Send` of its only flow, 4 kB and 1.5 s before the deadline, fails with `kMissed`. Without the partition it completes in milliseconds.
A mixed load showed such misses, up to 0.9 s early, directly after several partitions.

**Cause** `FactLog::RunWaiters` (`src/core/replication/fact_log.cc:282`) takes one latency sample for each waiter, and limits each to four times the estimate. One late commit with 50 waiters thus passes that limit 50 times,
and `commit_latency_ns` becomes the length of the outage, 5 s. It falls only by an eighth for each later sample, and never with time. `LedCoflow::Decide` (`src/core/status/led_coflow.cc`) declares the miss that long before
the deadline, up to an eighth of the timeout. The estimate also delays the hedge to the third witness, and `LogWriter::AddSyncSample` has the same form.

**Fix** A sample is limited to four times the estimate at its start. After an idle second, the first sample also caps the estimate at four times its latency. The latency of a sync shares that code.

**Tests** `CommitLatencyTest`, `LatencyEstimateTest`, and `tests/reproductions/fleet/partition_makes_later_coflow_miss_early.py`.
