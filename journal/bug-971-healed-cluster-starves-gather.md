# K971: In one campaign seed, a gather is demoted and misses after the faults have healed

Status: open
Severity: other

**Found by** seed 75520053 of the simulator's `long-outages` campaign.

**Symptom.** B14: all seven handlers answer at once. The gather is demoted 2 ms after its start, and misses its deadline 0.9 s later.

**Cause.** Not traced. It may be that of K968: a port that takes its uplink for overloaded grants demoted gathers nothing for 1 s.

**Fix.** None has been attempted.

**Tests.** Script: `status/healed_cluster_starves_gather`, expected to fail.
