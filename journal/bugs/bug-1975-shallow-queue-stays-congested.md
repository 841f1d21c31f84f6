# K1975: A shuffle still congests a shared network whose queue is short

Status: open
Severity: hang

**Found by** the independent, model-run test of the fixes for control traffic.

**Symptom** K1842 remains with a queue of 50 packets instead of 700. 40 s after the shuffle's deadline, 64 hosts offer 19,000 packets a second to a network of 3,500, all have logged `needs_recovery`, and every new coflow fails.
With a queue of 700, or with `--control`, the network is idle again by then. Release 0.7.0 was not run with this queue.

**Cause** Not confirmed by counting frames. The full queue holds 14 ms, which is below `QueueMeter::kMinDelay`, so none of the rules for a standing queue applies, and loss alone does not start them.

**Tests** `tests/reproductions/fleet/shuffle_leaves_network_congested.py --queue-packets 50 --recovery-s 40`.
