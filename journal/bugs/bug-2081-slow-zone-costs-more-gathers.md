# K2081: A zone whose handlers turn slow costs more gathers than in 0.7.0

Status: fixed
Severity: failed queries (regression)

**Found by** a run of the reproductions at commit 14bfa853.

**Symptom** When no hedge can finish, 110 of 125 gathers completed in each of four runs. With 0.7.0, 119 did in both of two runs.

**Cause** That of [K1952](bug-1952-spread-gathers-all-meet-slow-replica.md): every gather had a shard in the slow zone until that was avoided.

**Fix** That of K1952. In three runs, 119, 120 and 119 gathers completed.

**Tests** `TrialWidthTest.SlowZoneIsAvoidedAlthoughNoHedgeCanFinish` with 12 shards, and `gather/slow_zone_is_not_avoided_without_hedges`.
