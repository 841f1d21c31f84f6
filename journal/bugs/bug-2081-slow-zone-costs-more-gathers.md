# K2081: A zone whose handlers turn slow costs more gathers than in 0.7.0

Status: open
Severity: failed queries (regression)

**Found by** a run of the reproductions at commit 14bfa853.

**Symptom** When no hedge can finish, 110 of 125 gathers completed in each of four runs. With 0.7.0, 119 did in both of two runs.

**Cause** It is not diagnosed. It is probably that of [K1952](bug-1952-spread-gathers-all-meet-slow-replica.md): every gather now has a shard in the slow zone until that is avoided.

**What remains** No fix has been tried.

**Tests** `gather/slow_zone_is_not_avoided_without_hedges`.
