# K97: A lead never retried while over four shards were running

Status: fixed

**Found by** the independent, model-run test of gathers.

**Symptom.** After a restart of the shards or a lost reply, the gather missed without one retry.

**Cause.** A running shard got a retry only as one of the last four, and those same shards counted against the four.

**Fix.** Running shards get the probe credit that other shards leave, longest wait first. A retry that finds a loss
earns more.

**Cost.** Up to two more retries in each round of 50 ms, for a gather with many slow calls.

**Tests.** `GatherRecoveryTest.ManyRunningShardsAreAskedAgain`. Script: `gather/running_shards_never_retried`.
