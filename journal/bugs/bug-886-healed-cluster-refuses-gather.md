# K886: In one of 50,000 campaign seeds, a small gather fails after all faults have healed

Status: fixed
Severity: other

**Found by** seed 72251556 of the simulator's `standard` campaign.

**Symptom.** A shard returns an error at once, without running its handler, so the gather misses.

**Cause.** With a `memory_quota_bytes` of 4 MiB, one unsent reply of 2.7 MB exceeded the user's share, so the shard refused a small call that fitted the quota.

**Fix.** That of K885: unsent replies no longer count against the share when a call starts.

**Cost.** None.

**Tests.** `GatherIsolationTest.UnsentReplyAboveTheShareGetsNoSmallCallRefused` fails without the fix. Script: `status/healed_cluster_refuses_gather`, whose
seed showed the bug at commit 6172504, and holds there with only the fixes of K885, K960 and K961.
