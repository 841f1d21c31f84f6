# Overload: why daemons collapsed, and the retransmission limiter

**Problem.** Daemons that were short of CPU fell below 10% on time and stayed there, with half of all
datagrams dropped and P3 broken for seconds. The simulator charged no CPU time and never showed it.

## Finding the cause

Frames by type, for each half second of the crossed trace on 256 daemons confined to 20 cores
(processes on one machine, bbaf7fb):

| Offers and Data | Reports | Repeated Offers | Pings | Datagrams sent | Received |
|---|---|---|---|---|---|
| 3,000 to 7,000 | 75,000 to 190,000 | 35,000 to 75,000 | 40,000 | 130,000 to 200,000 | 27,000 to 54,000 |

The guess had been repeated Offers. They were second. The largest part was Reports: each sender that
still waited at the deadline proposed a demotion, and repeated it every 40 ms until it was answered,
however long after the deadline. Probing for each peer did not bound any of this, because one Pong
resumed every retry, and a lagging peer answers some Pings. The splits of seconds had their own cause:
a suspended retry never ran the code that ends a late flow, so its sender stayed on the normal priority.

A CPU cost for each datagram (`--set datagram_cpu_us`) reproduced it in the simulator at once.

## Changes

1. **Rounds.** Retransmissions to a peer are clocked by its Pongs (`retry_limiter.h`). Urgency ends
   at the deadline. A late Pong lengthens that peer's timeouts, and the median of five peers lengthens
   all, so that one slow host affects no other. A sender stops at the deadline on its own timer.
2. **No late proposals.** The lead has decided by then.
3. **No Demote to a sender that only waits for its pull.** It has stamped nothing.
4. **A measured port share** (`port_meter.h`): the planner counts only the port time that a backlogged
   receiver really uses.

Simulator, 4 s of seed 11: percent on time, and in parentheses violations.

| Version | fanin, 0 µs | fanin, 40 µs | fanin, 60 µs | crossed, 0 µs | crossed, 40 µs | crossed, 60 µs |
|---|---|---|---|---|---|---|
| Before | 95.0 | 61.0 (23) | 14.6 (157) | 87.6 | 8.1 (120) | 1.9 (411) |
| 1 and 3 | 95.0 | 41.3 | 18.5 | 87.4 | 30.9 | 3.2 |
| 1 and 2 | 95.0 | 75.8 | 41.5 | 87.9 | 34.3 | 6.7 |
| 1 to 3 | 95.0 | 89.2 | 56.0 | 87.6 | 34.1 | 5.9 |
| 1 to 4 | 95.0 | 88.3 | 57.3 | 87.6 | 37.6 | 6.8 |

Before, these runs had 2.5 to 9.3 control datagrams a flow and 4% to 45% drops; with 1 and 2, at most
1.6 and 0.05%. The limiter ends the storm and the violations, but by itself it gains little, and once
loses. The goodput comes from making a miss cheaper than a success. Change 4 gains 2 to 3 points at
30 µs on both traces and brings the demotion notice from 0.55 to 0.76 on fanin.

The same real run with 1 to 3, beside other work: no drops, 1.4 control datagrams a flow, and 15% on
time instead of 0.1%. [shared-disks.md](shared-disks.md) and [cpu-placement.md](cpu-placement.md) have
what limited it next.

## What failed

- Skipping the Demote for *every* unpulled sender broke P3 without faults (3 coflows on crossed). A
  sender that has finished its flow to one receiver and waits for another's pull has stamped.
- Measuring the port by arrivals instead of by the pacer's idle time, and a window of 500 ms instead
  of 200, were within a point of change 4.

## What remains

Telling a sender that its coflow missed costs a datagram, a third of what serving it does. At 100 µs
a datagram the busiest receiver cannot even do that for every flow: 0.2% of crossed is on time, and
priorities stay split for up to 190 ms. Only the job can shed such a load, by not opening the coflows.
