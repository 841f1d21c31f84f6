# K1071: An overloaded lead keeps less of its capacity than in 0.6.0

Status: fixed
Severity: other

**Found by** `overload_bench`, alternating with 0.6.0.

**Symptom.** `receiver-cpu` keeps 35% of its capacity at twice that rate, where 0.6.0 keeps 85%. `sender-cpu` loses about 25 points, and `callback` 10.
See [the first attempts](../admission.md#real-processes).

**Cause.** A plan hid the queue that a threshold on the rate let grow, and gathers that expired waiting for their grants gave no sample. A starved lead also did not notice its saturation, and took its socket's losses for a policer.

**Fix.** [A concurrency limit](../concurrency-limit.md), and a change for each of the other causes. The CPU rows are level with 0.6.0 or above it, but some still miss [their targets](../../docs/performance-one-machine.md#overload).

**Tests.** `SheddingTest.OverloadedWorkersAreNotKeptAtTheirDeadlines`, `SheddingTest.GathersThatWaitForTheirCallbacksCountAsRunning` and `CpuMeterTest`. Script: `gather/overloaded_caller_loses_goodput`.
The withheld grants and the full socket were checked only with `overload_bench`, and have no test.
