# K1841: Pings and port probes swamp a slow machine

Status: fixed
Severity: hang

**Found by** the independent, model-run test at the system's limits.

**Symptom** Two of 80 hosts share 700 packets a second. Their link is offered 68,000 packets for 1,700 of payload, and the shuffle misses.

**Cause** A bulk Offer was urgent until its deadline, so each sender pinged every 40 to 100 ms. Unanswered Pings started port searches, and each Pong reset their backoff.

**Fix** [Bounded probe intervals](../probe-intervals.md), which has the costs.

**Tests** `SlowHostTrafficTest.Shuffle`, and `tests/reproductions/fleet/slow_machine_stalls_shuffle.py`.
