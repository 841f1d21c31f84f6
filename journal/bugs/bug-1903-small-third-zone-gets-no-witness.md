# K1903: Above 256 hosts, many hosts have no witness in a small third zone, and lose their quorum with one zone

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Promise** Z3 and Z4: while one of three zones is cut off or lost, the hosts of the other two keep their quorums and complete coflows. The only exception is a zone's only host.

**Symptom** Two zones have 191 hosts each, and a third has two, as a tie-breaker. With every repair gauge at 0, 10 or 11 hosts of zone 0 have two witnesses in zone 1. 35 s after zone 1 has stopped, none of eight such hosts
completes a coflow or delivers an acknowledged flow. Their errors are `unavailable`, and name `coflow recover`. With 20 hosts in the third zone, no host is affected.

**Cause** `CandidateOrder` spread only the first `kSpreadWindowSize` (256) hosts of an owner's hash order (`src/core/replication/candidate_order.cc`). An owner whose window has no host of the third zone puts two witnesses,
and most voters, in one zone. A share of (1 − 256/N)^k of the owners missed a zone of k hosts:
with 2,000 hosts, 66% for three, and 6% for 20.

**Fix** With at least three zones, the window continues with the hosts of each zone that has fewer than five in it, until three zones have five. `doctor` still checks nothing about zones.

**Cost** The hosts of a small third zone are witnesses of every other host, as they already were in a cluster of up to 256. With fewer than five of them, each order reads the whole cluster file's ids once.

**Tests** `CandidateOrderTest.EveryOwnerHasAWitnessInASmallThirdZone`, `fleet/small_third_zone_gets_no_witness`.
