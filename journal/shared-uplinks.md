# Overloaded rack uplinks

**Problem.** With 4:1 uplinks overloaded by 30%, each host's own port is 39% busy, so no plan rejects anything.
A quarter of the gathers were on time.

All figures are from the simulator: `--workload racks --hosts 120 --duration-s 1.5 --set rack_size=40`, seed 11.
By bytes alone, dropping the largest tenth of the coflows would make the rest fit.

| Design | On time (%) | Dropped (%) |
|---|---|---|
| A window for demoted queries (`LeftoverWindow`) only | 24.4 | 16.9 |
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
