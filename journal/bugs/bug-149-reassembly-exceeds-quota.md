# K149: One gather's partial replies took 17 times the quota

Status: fixed

**Found by** the independent, model-run test of gathers.

**Symptom.** 200 replies of 4 MiB held 551 MiB with a quota of 32 MiB.

**Cause.** A reply whose request had granted bytes counted as started, and only unstarted flows were limited.

**Fix.** A reply starts with its first Grant, which reserves its whole size. Above three times the quota, a gather
receives one reply at a time.

**Cost.** Such a gather depends on one sender at a time.

**Tests.** `GatherRecoveryTest.PartialRepliesStayWithinThreeTimesTheQuota`. Script: `gather/reassembly_exceeds_quota`.
