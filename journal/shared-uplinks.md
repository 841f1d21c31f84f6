# Overloaded rack uplinks

**Problem.** With 4:1 uplinks overloaded by 30%, each host's own port is 39% busy, so no plan rejects anything.
A quarter of the gathers were on time.

All figures are from the simulator: `--workload racks --hosts 120 --duration-s 1.5 --set rack_size=40`, seed 11.
By bytes alone, dropping the largest tenth of the coflows would make the rest fit.

| Design | On time (%) | Dropped (%) |
|---|---|---|
| A window for demoted queries (`DemotedTrafficWindow`) only | 24.4 | 16.9 |
| With the [path estimator](measured-capacity.md) | 57.1 | 8.9 |
| The estimator made four times as sensitive, with more probes and no demoted bytes | 71.9 | 2.3 |
| `UplinkMonitor`, first gains | 66.0 | 4.9 |
| A faster limit on the size, and no slowdown | 65.8 | 3.4 |
| The same with a slowdown | 71.9 | 2.2 |
| The same, but demoted queries are still served | 60.7 | 7.0 |
| **A low target, a long memory and a strong slowdown** | 82.9 | 0.1 |
| A constant limit on the size, the better of two | 83.8 | 0.3 |
| `fair`, on the same transport | 43.5 | 0.9 |

I expected the path estimator to suffice, since each host's share of the uplink is a slow path. It made `fair`
better than the product (42% against 34% on 240 hosts), because demoted bytes starved in the buffer that they
share with queries. And a lower rate rejects the coflows with tight deadlines, not the large ones.

The sensitive estimator was not kept, since any late responder would trigger it. The monitor compares two copies
of one response instead, so it reacts only to a switch queue. For the same reason it sees nothing on a fabric
that ignores DSCP. A lost copy counts only in proportion to the recent delay: with 3% random loss, `fanin` has
86.6% with the monitor and without it.

An uplink of 100 Gbit/s with a buffer of 1.3 MB has a queue of 0.1 ms, which the monitor ignores. ECN would be
the signal there; the test fabric does not mark.

## Collapses

The figures above are from one seed on 120 hosts. On 240 hosts for 3 s, seeds 1, 2 and 3 had 85.0%, 51.9% and 80.3%,
and with seed 2, 1,387 admitted gathers missed. The system has two stable states, and small changes of any parameter
move a seed from one to the other. So single runs say little. The runs below last 1.5 s.

| Change, in order | Seed 2 | 11 | 12 |
|---|---|---|---|
| The slowdown applies to the pacer only | 61.6 | | |
| **It applies to the plan too** | 84.4 | 85.2 | 85.2 |
| The same with a slowdown of 3 for each unit of fill instead of 10 | 50.1 | | |
| A path estimate explains at most 24 datagrams of a delay (not kept) | 84.5 | 84.3 | 67.0 |
| **The slowdown follows a median of three samples**; 4% of the buffer is ignored, not 8% | 82.3 | 71.2 | 84.0 |
| The same with a slowdown of 3 | 84.8 | 83.8 | 56.0 |
| A delay counts more while grants are resent (not kept); 4% ignored, slowdown 10 | 80.6 | 79.1 | 81.7 |
| The same with a slowdown of 3 | 85.1 | 75.4 | 85.0 |
| The same with 8% ignored | 83.6 | 83.7 | 84.7 |
| The same without a slowdown | 68.3 | 71.8 | 72.5 |

Without the losses, with 8% ignored and a slowdown of 5:

| Order of a gather's requests | Seed 11 | 12 |
|---|---|---|
| By host id (with the losses, and a newer request scheduler) | 60.2 | 83.6 |
| **Blocks of 8 ids are shuffled** | 85.4 | 85.4 |
| The same without a slowdown | 69.6 | 83.1 |
| Single ids are shuffled, without a slowdown | 72.6 | 66.1 |

At commit e2cee2e, runs of 3 s on seeds 1 to 6 had 84.4% to 86.3%, and none collapsed.

The median is there because the plan now feels the slowdown: one slow responder made a receiver plan with a fraction of
its port.

In a collapsed run, 4.7% of the datagrams were dropped while the mean fill was only about 0.03. I made three wrong guesses
before I looked at the buffers.

1. The path estimator takes a host's share of the uplink for its own slow port, and so explains the delay away. Limiting
   that cost 1 point with a wrong `link_mbps`, and did not stop the collapses.
2. Gathers enlarge their first burst when delays vary. Turning that off changed nothing.
3. Starved demoted bytes fill the shared buffer, and keep the queue of queries short. Weighing the delay by the losses
   seemed to help on nine runs, and then seed 11 fell to 60%. It was not kept.

A log of every thousandth drop showed that all were at the uplink of one rack, whose buffer at first held almost only
queries. A gather requested its shards in the order of their host ids, and so drew its whole rate from one rack at a time.
I infer that gathers stay longer at a congested rack, which congests it further. Only one probe in six goes to that rack, so the
monitors saw little. The simulator's racks are ranges of ids, as real ones often are.

## Resends kept one uplink full

Unrelated changes brought the collapse back, on seed 11. A log of each rack's buffer showed one or two uplinks that dropped 50% to 85% of their datagrams for over a second, while
the others had no queue. Every gather soon waits only for that rack, so each receiver spends its whole rate on asking it again. The few probes that cross it are mostly lost.

Runs of 1.2 s on 240 hosts with shedding off; percent on time.

| Change, by itself | Seed 11 | 12 |
|---|---|---|
| None | 34.9 | 83.5 |
| The level rises five times as fast | 50.1 | 75.5 |
| The slowdown by fill is four times as strong | 48.8 | 79.6 |
| A lost probe counts as a long queue, with higher gains | 47.2 | 80.9 |
| After a long queue, a slowdown of 20 times the share of resends | 74.2 | 83.4 |
| 50 times | 78.0 | 83.1 |
| 120 times | 79.5 | 80.7 |
| 50 times, in place of the slowdown by fill | 72.2 | 77.4 |
| **50 times, unless the port has a path estimate**, on a later commit that had 55.9 and 83.8 | 81.9 | 83.0 |

Without that exception, stored coflows with a `link_mbps` 50 times too high lost 5 points, because their losses are in their own port's buffer. Ignoring the first 5% or 15% of resends
recovered only part of that, and the latter let seed 11 collapse again (49.3). Ignoring resends after a queue at the own port recovered all of it, but seed 11 had 66.0.
