# K1843: After a partition heals, port probes keep the link congested

Status: fixed
Severity: hang

**Found by** the independent, model-run test at the system's limits.

**Symptom** 60 s after the heal, a link between two zones is offered 11,700 packets a second instead of 1,400.

**Cause** Each unanswered heartbeat could start a port search, whose limit was for each peer and ignored the queue.

**Fix** A queue on the path starts no port test, and all of a host's tests share one budget. See [probe intervals](../probe-intervals.md).

**Tests** `ControlTrafficTest.LinkReturnsToIdleAfterAPartition`, and `tests/reproductions/fleet/healed_link_stays_congested.py`.
