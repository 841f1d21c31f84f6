# K1951: In a shuffle of 2,000 hosts, a slow host is offered more control packets than its link passes

Status: open
Severity: other

**Found by** the simulator's test of control traffic.

**Symptom** A host with a link of 700 packets a second, which exchanges a flow with each of 1,999 others, is offered about 1,200 a second. The target is 500.

**Cause** Heartbeats may be at most 5 s apart, and an unanswered one is repeated each second until the host counts as silent. Each transfer that makes progress is also urgent for 100 ms.

**What remains** Scaling those two with the fleet as well would delay repairs and the recovery of single losses. It has not been tried.

**Tests** `DISABLED_Large/SlowHostTrafficTest.Shuffle/1`, which fails, and is too large for CI.
