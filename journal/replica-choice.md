# Choosing replicas, moving calls and hedging

## Problem

0.4.0 preferred the first replica, and left it when its average lateness was higher than another's. All leads made the same
choice from old data, so three replicas lowered `compute` at a utilization of 0.74 from 97% to 70%. The average was kept by
host and not by service, a fast error looked like a fast reply, and the loser of a hedge ran until the deadline.

## Turns

Each gather starts at the next replica. In the [model](worker-scheduling.md#method), that alone took `compute-skewed` from 96.3 to
100.0 and `compute-noisy` from 98.1 to 99.3. A lead keeps 256 counters, by a hash of the service and the first shard: with a single one, a
caller that cycles through three shards would send each of them to one replica for ever.

## Fast decisions

| Design (model, 3 replicas) | `compute` 1 | 1.3 | Noisy | Messages a call at 1.3 |
|---|---|---|---|---|
| Turns only | 97.8 | 90.6 | 99.3 | 3.5 |
| **A rejected call moves** | 98.6 | 91.5 | 99.5 | 3.6 |
| Also tied requests: a call that would wait for half of its slack is queued at a second replica | 98.9 | 92.3 | 99.8 | 4.3 |
| The same from a quarter of its slack | 98.8 | 92.4 | 100.0 | 4.6 |
| Moves, and the last 4% of the shards are hedged at the normal priority | 96.4 | 88.5 | 91.5 | 3.6 |
| The same for the last 10% | 95.0 | 86.3 | 88.9 | 3.6 |

A move needs no new frame: it is the lead's answer to a proposal, and the sender need not know the replicas.

Both rivals were then built for the product's simulator, in [worker-rivals.patch](../lab/experiments/worker-rivals.patch). A host ties a call that would wait, by forwarding it to a second replica, and whichever starts it
cancels the other directly. The choice by backlog reads every host's queue at no cost or delay, so it bounds what probes from a relay could gain. These are single runs with 3 replicas and no shedding, on 224 hosts and 448 for skewed.
The last columns cover 55 worker-bound campaign seeds.

| Design | `compute` 1 | Noisy | Skewed | 1, traced delays | 1, heavy steal | Campaign, mean | Worst and best seed |
|---|---|---|---|---|---|---|---|
| **Turns and moves** | 97.5 | 99.4 | 99.7 | 90.1 | 56.9 | | |
| Also ties from a wait of 5% of the timeout; each copy is planned as half a call | 98.2 | 99.9 | 99.8 | 78.4 | 52.5 | -2.4 | -23.4, +8.4 |
| From 25% | 98.1 | 99.8 | 99.7 | 81.0 | 58.7 | -2.0 | -16.9, +8.4 |
| From 25%; each copy is planned as a whole call | 97.8 | 99.5 | 99.7 | 87.6 | 63.8 | -0.4 | -10.3, +9.4 |
| The shortest exact backlog, if it is shorter by 5% of the timeout | 97.6 | 99.9 | 99.2 | 89.6 | 63.0 | +0.5 | -0.8, +4.3 |

Ties gain what the model promised while a round trip is much shorter than a call. Otherwise, presumably, both copies start before either cancellation arrives, which the model did not have. Exact backlogs gain half a point on average, before the two
datagrams for each replica and the round trip that a relay would need, and most campaign gathers are too narrow to have relays. Neither was adopted.

Hedging was the surprise. The last shards of a gather are its most expensive calls, so a hedge duplicates the most work, and 4% of
the calls cost 8 points on noisy. A hedge now runs only on a spare worker. It also no longer changes the shard's host, so that
retries still go to the call that has the normal priority.

## What the performance campaign found

The first version lost more than 0.5 points to plain round robin or to one replica on 13 of the campaign's first 111 worker-bound seeds, and 9.9
on seed 180. Most were overloads of every replica. A move there only delays the demotion by round trips, during which the
victim's other calls run.

A lead cannot know one host's queue, but it knows the mean wait over all hosts of the service, which changes slowly and cannot herd.
Calls move only while that is below a share of the timeout.

| Limit of that share (simulator, 45 seeds with replicas) | None | 0.35 | 0.2 | 0.1 | No moves |
|---|---|---|---|---|---|
| Mean percent on time | 77.21 | 77.22 | 76.64 | 76.23 | 76.19 |
| Worst seed against the best alternative | -4.5 | -4.2 | -4.1 | -4.8 | -5.1 |

So moves are worth a point on average, and a low limit gives that away. We first chose 0.45, with which seed 180 is at -1.0.

The worst seeds stayed bad even without moves, which we did not expect. They all had nested gathers. An aggregator always has a spare
worker, so its hedge started a whole second subtree at the normal priority. Two rules fixed that: a hedge starts only if its mean time
fits, and its nested gathers are hedges too. With the first rule and the limit of 0.45, the worst of the 11 hardest seeds went from -9.9 to -1.1.

On 56 VMs at load 1, single runs had 82.3% with the limit of 0.45, 87.6% with 0.2 and 83.8% without moves, and 88, 12 and 1 admitted gathers missed. A
large gather escaped its early rejection by moving, so the queues ran full again. The limit is now 0.2, a gather moves about the square root
of its calls, and a moved call gets the same margin as any other. Hedges stop at 0.15, because they would find no spare worker. The VMs were too
noisy to show the gain of each of those.

## Slow changes

One rule covers errors, lost hedges and moves: a host loses a share of its turns for a service when *another replica answered* its call.
An error that every replica returns therefore blames nobody, and a fast error can never look good. The share stops at 95%, and each
success halves it, so a restarted replica has its load back after some tens of calls. Without the rule for lateness, the mean
of those 11 seeds was 68.3 against 68.4, so it is there for stalled and failing hosts, not for balance.

## The second campaign

With jitter and stolen CPU time in the campaign, the defaults were within 0.5 points of round robin on only 86% of the seeds. Each of the worst seeds was run without hedges and with another random stream, and its counters were read.

| Cause | Seeds | Change | Gain by itself |
|---|---|---|---|
| Expensive queries were hedged and never won, on a lead near its CPU's capacity | 5137 | The budget fills by the share of hedges that win | +5.2 there; +0.13 on 136 seeds |
| Two retries could pass before a jittery host's answer, so it counted as dead and its call ran twice | 6079, 6083, 6202 | A host is left only after twice the slowest recent response. Failovers fell from about 3,500 to under 200 | +0.6 on the 20 worst seeds |
| Hedges and moves add datagrams to a saturated lead | 6023, 6122, 5212 | Neither while its CPU is saturated | Within the noise, which is 5 points on such seeds |
| The estimator of the path took jitter for a queue | 5181, 5153, 5102 | See [measured capacity](measured-capacity.md) | Up to 20 |
| Chance, through the overload controller | 5151, 5212, 5295 | None here; another stream alone moved them by 4 to 6 points | |

Each remaining rule was then removed by itself, on the 55 worker-bound seeds with replicas.

| Without | Mean, points | Worst seed | Verdict |
|---|---|---|---|
| Moves | -0.49 | -6.1 | Kept |
| The limit on the queue share for moves | +0.27 | -4.8 | Kept, since no seed may lose that much |
| A separate, lower limit for hedges | +0.01 | -1.0 | **Deleted**; one test now stops both |
| The limit on a gather's moves | -0.01 | -0.7 | Kept; these gathers are narrow, and it matters for wide ones |
| Blaming the absent hosts of a miss | -0.06 | -0.9 | **Deleted** |
| Skipping a host that loses hedges | 0.00 | -1.1 | Kept for stalled hosts, which the campaign does not draw |

Three replacements for the average of the queue share failed, each with seeds that lost 4 to 8 points: making a moved call the first victim on its new host, moving only with three of the slowest responses' time left, and moving only
in the first half of the timeout.

The choice of the fastest host as a relay was almost deleted too. It changes nothing in the campaign, or on `compute`, whose leads have few samples. But for one aggregator of 400 hosts with stolen CPU time, it lowers the
median latency by 1 to 3 ms of 26 to 49 in each of four runs, and the on-time share moves by -0.3 to +0.7 points.
