# Measuring a port's capacity

**Problem.** Plans and pacers trusted `link_mbps`. With twice the real rate, half of the fan-ins missed and a
quarter of all datagrams were dropped, and most of the misses had been admitted.

## The path

A delivery rate is the capacity only while bytes are queued. The estimators differ in how they know that.

| Estimator | Evidence of a queue | Result |
|---|---|---|
| `PortMeter`, from 0.3.0 | The pacer has room, but the window is full | It scales the plan but not the pacer. It stays, for a loop that wakes late |
| Pairs of datagrams of one flow | They left back to back | Not built: small replies have no pairs, and offloads and token buckets erase the gap |
| One-way delay | A timestamp in each datagram | Not built: pairs of hosts talk seconds apart, and clocks are slewed by up to 8% |
| **Probes in the queue of payload, to random hosts** | The probe was delayed while a part of the buffer's worth of bytes passed | Chosen |

Simulator, `fanin` on 128 hosts for 6 s, seed 11, paths of 200 Mbit/s. Percent on time, and percent dropped:

| `link_mbps` | Gathers, `PortMeter` | Gathers, probes | Stored, `PortMeter` | Stored, probes |
|---|---|---|---|---|
| 200 | | 92.1 | 92.8 | 92.9 |
| 400 | 50.4 (23) | 92.5 (0.03) | 52.1 (23) | 92.4 (0.07) |
| 10,000 | 48.3 (46) | 92.8 (0.25) | 43.6 (52) | 89.1 (8.4) |
| 10,000, no DSCP, 2 ms round trip with jitter, MTU 9000 | 53.9 (13) | 90.2 (0.6) | | |

The right setting has 92.0 in the last row. Senders of stored coflows sized their unscheduled bytes by the
receiver's `link_mbps`, which caused the 8.4%, so grants now carry the measured rate. Probes add about 2% to the
datagrams of a port at its link rate, and 9% on a slower path.

A host learns only from its own traffic. With about four gathers for each host (`search`, 3 s, 640 Mbit/s paths),
probes gave 93.6 against 92.5. Hosts could share estimates; that was not built.

## What went wrong

- **Stalls looked like slow paths.** In the simulator's model of VMs that lose CPU time, about 15% of the leads
  estimated rates 6 to 80 times below the link's. Probes now leave out the time in both sockets, from the kernel's
  timestamps, and count for nothing while the loop is saturated. That model then had 77.4% on time with the
  estimators and 77.1% without.
- **The CPU's cost for each byte of payload spirals.** A higher estimate caused smaller grants and more
  demotions, whose datagrams raised the estimate. The cost is now for each datagram of any kind.
- **Pacing at the CPU's rate spirals too, on real hosts only.** A slower pacer makes smaller batches, and the
  simulator has no gain from batching. Gathers of 8 x 4 MB took about 80 ms with the CPU estimate and 58 ms without
  (processes on one heavily loaded machine, one run each). The CPU's rate now enters the plan, bounds
  reservations to 4 ms ahead, and makes the egress port yield after 1 ms; it sets no pacer and no window.
- **Bulk yielded to its own event loops.** Its delay target of 1 ms included the sockets. Leaving out up to 4 ms
  of that raised the windows from about 0.1 to 2.5 MB, and an all-to-all beside gathers from 0.64 to 0.79 GB/s
  (the same machine, one run each).

## The disk

Group commit makes any busy disk look exactly as fast as its offered load. So only batches that take four times
as long as the shortest one count. The disk gets a Moore-Hodgson pass of its own, because adding its time to
the port's would make gathers wait for it. Blobs are not measured: their writes alternate between the page cache
and long syncs, and a low estimate would demote a shuffle for good.

## Jitter looked like a slow path

Once the performance campaign drew jitter, leads on idle 10 Gbit/s links estimated 20 to 130 Mbit/s and demoted gathers. Three delayed probes in a row are common under
jitter, and the bytes that passed meanwhile were only the offered load. Pacing at that rate then confirmed it.

| Evidence of a bottleneck | Verdict |
|---|---|
| Only the probe in the payload's queue is late, and not its copy in the control queue | Not built. It finds nothing on a fabric that ignores DSCP |
| No burst arrives faster than the estimate | Not built. Token buckets and tunnels deliver bursts |
| A larger queue, in bytes | Not built. At a higher load, the same jitter holds as many bytes |
| **The samples agree** | Chosen. A bottleneck delivers one rate, and the offered load varies |

Simulator, percent on time. The first two columns are campaign seeds with shedding off. The last is `fanin` on 200 Mbit/s paths without DSCP, with a `link_mbps` of 10,000,
a 2 ms round trip and 1 ms of jitter, on tuning seeds 11 and 12.

| Samples in a row, and their largest ratio | Seed 5181 | 5170 | A real bottleneck |
|---|---|---|---|
| No estimator | 99.7 | 98.9 | |
| 3, any | 62.4 | 88.9 | 85.2, 74.6 |
| 3, 1.3 | 95.7 | 96.0 | |
| 5, 1.3 | 98.6 | 98.9 | 84.4, 88.4 |
| 6, 1.15 | 99.7 | 98.9 | 86.7, 70.9 |
| **6, 1.3** | 99.7 | 98.9 | 88.9, 88.2, with shedding off |

The runs near 70% are those in which the overload controller of that time began to shed. With 0.3 ms of jitter on a 0.3 ms round trip, the longer series costs about a point
on a real bottleneck (91.4 against 90.3 to 90.7). It has not been run on separate machines.

The same study found that a busy sender never measured its path. An egress sample needs two probes in one queue, and the probes came closer only when the previous one had met no
queue. With egress ports at 60% of `link_mbps`, `hot-senders` had 41% on time, and a quarter of the admitted gathers missed. Now any delayed probe brings the next one closer: 77%, and 1.3%.
That adds 6% to the datagrams of a cluster whose `link_mbps` is 50 times too high.
