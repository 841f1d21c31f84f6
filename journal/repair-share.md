# A guaranteed share for repairs

## Problem

A repair was scheduled as demoted bulk: after queries and protected bulk, and in the lowest switch queue.
That suits "at leftover bandwidth", but a port can have none for minutes. The independent check lost
acknowledged data in 2 of 4 runs of `coflow bench --workload mixed --hosts 16 --faults random --seed 9101
--duration-s 20` (processes on one machine). A host had returned with an empty disk while it received a
shuffle. Its 11 small copies got no grant for 4 s, and then their holder failed too. 40,000 simulated seeds
had not found this.

## Options

| Option | Result |
|---|---|
| Demoted bulk | In `RepairTest`, a flow of 30 KB is still missing after 2 s (simulator) |
| Repairs before everything | Not built: rebuilding a full disk would stop every query for minutes |
| Repairs first in the protected lane | Not built: that lane serves one job at a time, so a long repair would take the slice of every shuffle that is behind schedule |
| A deadline for each repair, as for a shuffle | Not built: any fixed timeout is too long for one flow and too short for a disk, and a job that cannot finish is rejected |
| **A tenth of the port is added to the protected share, and repairs lead that lane for their part of each 100 ms** | `RepairTest` passes |

Beyond that share, repairs still precede the bulk that is on schedule. They now use the bulk queues, since
in the lowest one a switch would starve the bytes that the receiver had granted.

## The repair time on real daemons

The earlier figures of 2.3 to 8 s for "35 MB" counted only the host's own flows. It also gets back about as many bytes of second copies.
In seed 63 of the independent check (four daemons at 200 Mbps, 3.4 MB/s of other payload for each), five hosts returned empty:

| Bytes rebuilt, estimated from the received payload | 24 MB | 29 MB | 42 MB | 56 MB | 77 MB |
|---|---|---|---|---|---|
| Catching up | 0.2 s | 0.5 s | 0.7 s | 0.7 s | 0.9 s |
| Until no host had an unrepaired flow | 1.5 s | 2.1 s | 3.0 s | 3.9 s | 6.6 s |
| Target | 3.2 s | 3.5 s | 4.1 s | 4.9 s | 5.9 s |

The last one includes the catching up of another host, which restarted after 5 s.

`lab/benchmarks/repair/repair_time.py` then looked for loads at which the target fails; [its figures](earlier-figures.md#rebuilding-a-lost-disk) are separate.

**Busy holders.** With queries at 70% of every port, the receiver's link was only 89% busy. Two flows could take the whole window of the
lower queues, and strict priority stalled them at holders that were sending queries. Now up to eight repairs share that window. Seed 2, one run each:

| Flows that share the window | 2 | 4 | **8** | 16 |
|---|---|---|---|---|
| Repair time, against a target of 11.0 s | 19.0 s; 15.3 to 16.2 s on an earlier build | 15.8 s | 13.3 s | 13.4 s |

The port now carries about 20.6 MB/s of payload at either load. The target assumes 23 MB/s, but the queries' grants, receipts and witness writes
leave about 22.2, with which it would be 12 s.

**A fast link.** At 1 Gbps the receiver got 47 to 60 MB/s, in tmpfs as on the disk, so the disk is not the limit. Its daemon used 1.05 to 1.3 CPUs, and named
the CPU as its bottleneck while hundreds of small coflows were being repaired. About 12% of the profile was planning and polling those demands, and half
was the kernel. One demand for each holder, instead of one for each coflow, could save only that 12%, so it was not built. With a few large flows
left, the rate stayed under 60 MB/s. The probable limit there is the window of 44 KB that bulk gets beside queries, divided by the daemons' wake-up time; that was not varied.
