# Shedding by a detector for each queue (0.4.0)

This design has been replaced by [one end-to-end controller](shedding.md).

**Problem.** At ten times the capacity of a path or a CPU, no gather completed, even with the
[capacity measured](measured-capacity.md). A plan rejects a coflow only after its first datagrams, and those
alone filled the bottleneck.

Unless stated, figures are goodput in percent of the capacity, at 2 and 10 times that capacity, from the simulator:
`lab/targets/simulate.py overload --seed 11`.

## Gathers, in the order of the changes

| Change | Path | Receiver's CPU | Sender's CPU | Every CPU | Handler |
|---|---|---|---|---|---|
| No shedding | 73, 0 | 12, 0 | 2, 0 | 0, 0 | |
| Thresholds from the queueing delay and from wasted port time | 92, 83 | 10, 13 | 0, 17 | 4, 10 | 77, 70 |
| Retries back off for each host; CPU cost for each datagram | | 43, 24 | 41, 0 | 0, - | 77, 70 |
| The planned work of a saturated loop counts as its queue | 91, 80 | 43, 47 | 90, 81 | 48, 13 | 77, 64 |
| A slower integral; held gathers are planned with their service's size | 90, 64 | 99, 83 | 90, 81 | 43, 30 | 87, 77 |
| A steeply growing queue starts shedding after 20 ms | 90, 65 | 99, 83 | 93, 92 | 37, 42 | 88, 79 |
| Samples count as waste; no windup; the utilization slows the rise | 90, 88 | 96, 91 | 90, 89 | 45, 35 | 88, 80 |

Thresholds alone did nothing for a CPU. Each gather repeated its request to the slow sender about twelve times,
and where the ports paced by the CPU, its queue was in their plans and not in the socket. The rule for steep growth
matters most for a disk, whose batches grow geometrically: stored coflows at 10 times went from 1 to 82.

| Tried and not kept | Result |
|---|---|
| A tolerable delay of a fifth of the timeout, not an eighth | Handler 89, 86, but every CPU 20, 16 |
| A tolerable delay of a twentieth, for CPUs | Every CPU 37 instead of 53 |
| Senders refuse only at 1.35 times a threshold, which ages quickly | Stored, receiver's CPU: 50, 1 instead of 76, 32 |
| The age of a request as the path's delay | A slewed clock shed 73% on an idle cluster. Probes measure it now |

Shedding is blind to size, so it must stay out of mild overloads. On `fanin` at load 1.5, `bursts` and
`hot-senders`, and in the model of VMs, it sheds nothing.

## False overloads

The simulator's overloads were all caused by the queries themselves. Real daemons and fault campaigns had others.

- An idle node does not poll, so a threshold from a disk stall outlived it by seconds. A long step now ends it.
- Beside one coflow of a million flows, up to 78% of a light load of queries were refused (processes on one
  machine). Counting bulk as a user was not enough, since much of its cost is requests. A user whose rate has
  not grown is now exempt, and none was refused. The price is a slow reaction when a host itself becomes slower.
- A user who retried each refusal at once looked lighter than its victims, so they were shed. Shed queries now
  count against their user. That user's 23,000 refused Opens a second still saturated the lead, because a shed
  stored coflow is recorded at the witnesses.
- A load that had only just started looked like growth, and a user with few large flows looked light. Bytes now
  count as flows, and queries must take 30% of the CPU, at its lowest recent cost, before any is shed for it.
  With that and the pacing of clients' requests, the victims of either kind of user had 90% to 100% on time and no
  refusal (processes on one loaded machine, two runs).

## What remains

When every CPU is the bottleneck, a gather needs the strictest of 21 noisy thresholds, and the cluster oscillates.
Stored coflows do worse than gathers at a receiver's CPU: their senders start without asking the lead, so the first
100 ms of an overload fill the socket with over a second of work. The admitted misses above 1% are mostly admitted
at the last moment. Figures at 10 times vary by tens of points between seeds.
