# K1903: Above 256 hosts, many hosts have no witness in a small third zone, and lose their quorum with one zone

Status: open
Severity: other

**Found by** the independent, model-run test of the core.

**Promise** Z3 and Z4: while one of three zones is cut off or lost, the hosts of the other two keep their quorums and complete coflows. The only exception is a zone's only host.

**Symptom** Two zones have 191 hosts each, and a third has two, as a tie-breaker. With every repair gauge at 0, 10 or 11 hosts of zone 0 have two witnesses in zone 1. 35 s after zone 1 has stopped, none of eight such hosts
completes a coflow or delivers an acknowledged flow. Their errors are `unavailable`, and name `coflow recover`. With 20 hosts in the third zone, no host is affected.

**Cause** `CandidateOrder` spreads only the first `kSpreadWindowSize` (256) hosts of an owner's hash order (`src/core/replication/candidate_order.cc`). An owner whose window has no host of the third zone puts two witnesses,
and most voters, in one zone. A comment there says that a zone with under 1% of the hosts may be missed, but the manual does not, and `doctor` checks nothing about zones. By that rule, a share of (1 − 256/N)^k of the owners misses a zone of k hosts:
with 2,000 hosts, 66% for three, and 6% for 20.

**Fix** Add to the window the first hosts, in the owner's order, of each zone that it lacks. Have `doctor` and a gauge show a set that depends on one zone.

**Tests** `tests/reproductions/fleet/small_third_zone_gets_no_witness.py`: broken in 3 of 3 runs; the control held in 2 of 2. It runs 384 daemons, for 90 s on three CPUs.
