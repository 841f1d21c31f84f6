# K969: Many leads with few gathers never recover from an overload

Status: fixed
Severity: other

**Found by** a simulation, while extending the attempted fix of K868, which caused it.

**Symptom.** R7, B14: 200 leads started at a queue of 400 ms in a job, and offered twice its capacity. 14 s later no gather was on time, against 92% of the capacity before.

**Cause.** A lead without a recent success kept its expiries to itself, and had too few of them to shed alone.

**Fix.** That attempt is undone.

**Cost.** K868 stays open.

**Tests.** `SheddingTest.NewLeadsShedAtAQueueThatAnotherServiceHasLeft` fails without the fix. It was not run on real daemons.
