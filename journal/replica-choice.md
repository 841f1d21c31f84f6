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

Tied requests gain under a point for a fifth more datagrams and another kind of frame, so they were not built. A move needs
no new frame: it is the lead's answer to a proposal, and the sender need not know the replicas. A choice from fresh backlogs at the
relay was not tried, since it needs a probe of each replica for each call.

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
