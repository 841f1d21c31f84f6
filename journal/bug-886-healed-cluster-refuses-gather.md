# K886: In one of 50,000 campaign seeds, a small gather fails after all faults have healed

Status: open
Severity: other

**Found by** seed 72251556 of the simulator's `standard` campaign.

**Symptom.** A shard returns an error at once, without running its handler, so the gather misses.

**Cause.** Not confirmed. The hosts have a `memory_quota_bytes` of 4 MiB and are still sending flows of several MB, so the user's share of
that quota is probably full.

**Tests.** `status/healed_cluster_refuses_gather`, expected to fail.
