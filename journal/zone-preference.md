# Preferring the caller's zone

## Problem

Replicas took turns, so half or more of all replies crossed zones. A gather by id should stay in its zone while that has healthy capacity.

All simulated figures are from `ZoneTest`, with one seed unless stated: three zones 5 ms apart each way, 16 shards with one or two replicas in each zone, one worker, handlers of 1 ms and timeouts of 100 ms.

## Capacity

| The zone is offered twice its capacity | Failed gathers, with one and two replicas | Replies from the zone |
|---|---|---|
| The zone is left only for outliers and silent hosts | 72% and 44% | 100% |
| **A share of the gathers uses all zones, from 0 at a mean queue time of 10% of the timeout to all at 20%** | 0 | 55% |

The first row was an accident: the second design read a list that had already been moved. The plans then demote and the lead sheds, while two thirds of the workers are idle. A move after a rejection does not help, because it stops at the same 20%.
The queue time is the signal that moves and hedges already use, so this adds no state. I did not use a lower limit, because a gather with several shards on one worker causes queueing by itself.

## Distance

I expected the preference to be only a matter of selection. But when a zone lacks a few shards, its gathers have a few replies that are 10 ms later than the others. Three leads then reported those hosts as outliers, and their own zones stopped using them.

| Zone 0 lacks 3 of 16 shards | Replies of zone 1 that stay in it | Hedges in 2 s, with one and two replicas |
|---|---|---|
| Selection only | 94% | 204 and 199 |
| **A response is due one round trip of its zone later** | 100% | 148 and 76 |

That passed with one seed, and failed with another after an unrelated change. Over 24 seeds, about half of the runs still lost up to 19% of zone 1's replies, because a Ping to another zone counted as late too. Allowing for the
round trip there left 3 bad runs of 48: a zone whose hosts all seemed late got no calls, and so no sample. With Pongs as samples too, all 80 runs of 40 seeds kept every reply in the zone.

The round trip is the minimum of the zone's recent replies. The same change made a relay in the lead's zone win among equals, which these gathers are too small to use; its gain was not measured.

## On processes

With 64 daemons whose shaped links delay other zones by 5 ms, all 50,400 replies of 600 queries stayed in their zone. After all hosts of one zone except its root were killed, none of the next 664 queries failed. In a run without the delay, one query failed
in the first second, and none later. Both are single runs of `lab/benchmarks/search/run_search.py`.
