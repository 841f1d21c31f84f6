# K1975: A shuffle still congests a shared network whose queue is short

Status: fixed
Severity: hang

**Found by** the independent, model-run test of the fixes for control traffic.

**Symptom** K1842 remains with a queue of 50 packets instead of 700. 40 s after the shuffle's deadline, 64 hosts offer 19,000 packets a second to a network of 3,500, all have logged `needs_recovery`, and every new coflow fails.
With a queue of 700, or with `--control`, the network is idle again by then. Release 0.7.0 was not run with this queue.

**Cause** The full queue holds 14 ms, which is below `QueueMeter::kMinDelay`, so none of the rules for a standing queue applied. In the simulator, 55% of the 20,000 datagrams a second were Pings,
and a third were WitnessOpen and WitnessWrite. Each gap that a witness reported also restarted the owner's whole backlog.

**Fix** `LossMeter` finds a lasting loss of over 40% among all peers, from the gaps in their sequence numbers. Each Pong then counts as late by 100 ms, which starts the existing rules.
A gap halves a `ChangeStream`'s window. With queues of 50 and 10 packets, the simulated network is uncongested 30 s after the deadline, against 20 s with 700.

**What failed**
- Counting lost Pings against received datagrams. The Pings fell, but WitnessWrites rose to 25,000 a second. With the window too, the network settled at 15,000 packets a second, where the other frames kept it full.
- Halving the window at a timeout worked, but a witness with a slow disk would then get one change for each sync.

**Cost** A host that loses that much for another reason also backs off, except for demotions, until up to 13 s after the losses end if it is idle.

**Tests** `SharedNetworkTest`, and `tests/reproductions/fleet/shuffle_leaves_network_congested.py --queue-packets 50 --recovery-s 40`.
