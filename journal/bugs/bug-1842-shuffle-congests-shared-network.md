# K1842: One small shuffle congests a shared network indefinitely

Status: fixed
Severity: hang

**Found by** the independent, model-run test at the system's limits.

**Symptom** 400 s after an all-to-all of 64 hosts on a network of 3,500 packets a second, the hosts still send 20,000, and all have lost their quorums.

**Cause** The loops of K1841, fed by reopened witness links that were urgent for 30 s, and by a ballot check and repeated requests for each heartbeat.

**Fix** [Bounded probe intervals](../probe-intervals.md), which has the costs. The shuffle itself can still miss. Behind a queue of under 20 ms the bug remains, as K1975.

**Tests** `ControlTrafficTest.SharedNetworkReturnsToIdleAfterAShuffle`, and `tests/reproductions/fleet/shuffle_leaves_network_congested.py`.
