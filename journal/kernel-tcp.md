# Kernel TCP as a peer

**Problem.** The fluid model's "ideal TCP" has no losses, and the shaped link is our own code. The
comparison needs real TCP, at its best, on links that the kernel shapes. All figures are from
processes on one machine (32 cores, Linux 7.3, HZ 250).

## Links

Two senders offer 70 Mbit/s each, in queues 5 and 1, to one 100 Mbit/s port. Received Mbit/s over
1 s, with 66 B of framing per datagram:

| qdisc | 1,472 B: queue 5, queue 1 | 300 B: queue 5, queue 1 |
|---|---|---|
| tbf | 53.7, 46.3 | 47.9, 51.9 |
| htb | 70.0, 29.8 | 72.2, 27.8 |

`htb` gives strict priority, but its classes cannot share a buffer, so a system that uses several
queues gets more buffer than TCP. The default is therefore `tbf`, where coflow has no priorities.
`gso_max_segs 1` makes shaping per packet without `ethtool`. One exception remains: with `htb`, a
`UDP_SEGMENT` batch passes its sender's egress as a unit, though not the switch port. Building 512
hosts with `htb` and 261,632 static neighbours takes 15 s.

## Cancellation

A typical flow is 2 KB, so it is wholly in the kernel after one `write`, and only a reset withdraws
it. Each pair of hosts therefore has a pool of connections with one flow on each. A connection
returns to its pool when the receiver has the last byte, which a real sender would learn later.

## Tuning

fanin, seed 7, 5 s, 592 coflows, `tbf`; one run each, one parameter at a time. The machine was
shared. "Late" is the share of flows that the replay itself offered over 1 ms late; rows above 60%
measure the machine's load and not TCP.

| Change | On time, % | Dropped at the switch, % | Late, % |
|---|---|---|---|
| `rto_min` 5 ms, cubic, `initcwnd` 10, `quickack`, linear timeouts, pool of 4, reset | 50.3 | 29.8 | 18 |
| `rto_min` 1 ms | 49.3 | 30.0 | 19 |
| `rto_min` 10 ms / 20 ms / 200 ms (void) | 36.3 / 23.8 / 11.5 | 23.8 / 22.1 / 15.0 | 76 to 81 |
| bbr | 49.2 | 30.3 | 39 |
| **reno** (kept; the rows below start from it) | **51.5** | 29.7 | 30 |
| `initcwnd` 2 | 50.3 | 28.5 | 29 |
| Delayed acknowledgements | 47.3 | 30.1 | 13 |
| Exponential timeouts | 44.9 | 27.5 | 12 |
| No reset at the deadline | 40.5 | 34.4 | 16 |
| Pool of 1 / 8 (void) | 23.3 / 29.7 | 20.0 / 22.4 | 67 / 74 |

The three congestion controls are within noise of each other, as expected of flows that fit in the
initial window. What matters is cancelling in the kernel (11 points), linear timeouts (7) and quick
acknowledgements (4). The void rows need a quiet machine, which `--tune` repeats in one command.
They are why the replay now prints `mean_lag_ms`.

## Beside coflow

First figures: one run each, on a shared machine, and not alternated. fanin is cut to its first 4 s
(seed 1, 472 coflows, 512 hosts), on which the fluid model gives 75.2% for ideal TCP and 95.3% for
coflow's policy.

| Run | TCP on time, % | coflow on time, % | Ratio of misses |
|---|---|---|---|
| fanin, `tbf` | 51.9 | 85.6 | 0.30 |
| fanin, `htb` | - | 85.4 | - |
| smoke at load 12, 2 s, 16 hosts, `htb` | 64.6 | 97.5 | 0.07 |

On fanin, the switch dropped 29% of TCP's packets and 0.01% of coflow's. Priority queues gained
nothing.

Two earlier fanin runs failed. With every core saturated by other work, TCP had 1% on time and
coflow 0%, with both replays 76 ms or more behind. In the next, coflow had 48%, with 17.9 control
datagrams per flow and 21% dropped at the switch. The CPUs were saturated for part of that run, and
the script then waited only a fixed 6 s for 512 daemons to greet each other; which of the two
started the overload is not known. The script now waits until the daemons are idle.

## Alternating runs at d0e9f70

fanin, seed 1, 512 hosts, `tbf`, reno and the other defaults, on a 32-core VM that ran nothing else but
whose host was contended (4.2 vCPUs waiting on average at load 1, 1.3 in the sweep).

| Load, length | TCP on time | Dropped, % | `mean_lag_ms` | coflow on time | Violations | `cpu_busy_share_peak` |
|---|---|---|---|---|---|---|
| 0.05, 8 s | 51 of 53 | 14 | 0.70 | 53 | 0 | 0.10 |
| 0.1, 8 s | 92 of 95 | 13 | 0.73 | 95 | 0 | 0.12 |
| 0.25, 8 s | 201 of 225 | 18 | 0.75 | 218 | 0 | 0.29 |
| 0.5, 8 s | 362 of 472 | 23 | 0.79 | 456 | 0 | 0.34 |
| 0.75, 8 s | 459 of 726 | 28 | 0.71 | 664 | 0 | 0.50 |
| 1, 20 s | 867 of 2,372 | 30 | 7.9 | 1,076 | 3 | 0.97 |
| 1, 20 s | 1,004 of 2,372 | 31 | 3.6 | 281 | 7 | 0.96 |

The interpolated rates at 95% on time are 15.9 and 69.0 coflows a second. At load 1 both systems were
short of CPU, and coflow degraded further than TCP although the switch dropped at most 0.01% of its
packets. The examples of those violations were not kept.
