# Where the time of a gather goes on 2,000 hosts

**The question.** With three replicas, coflow missed as many gathers as bare UDP on 250 quiet machines, and the target is half. Earlier runs recorded only each gather's outcome.
One machine cannot say more: it has no network, no hypervisor that delays single machines, and a fifth of the hosts.
In which phase is the time spent, what do the machines do meanwhile, and why are the last replies last?

## The table

Commit 9944feb0 on 250 VMs of 4 vCPUs, with 8 hosts each, 3,000 gathers a second and three replicas. Each column is one run of 18,000 gathers, with [the probes' timelines](../lab/benchmarks/fleet/README.md#where-the-time-goes).
The cluster was noisy, and noisier during the run of bare UDP. Times are in milliseconds, of the gathers with timeouts from 150 ms. Coflow ends a gather at its deadline, so its slowest 1% can be "missed".

| | Embedded | Through `coflowd` | Bare UDP with hedging |
|---|---|---|---|
| On time, % of all gathers | 91.2 | 82.4 | 71.6 |
| **Typical gather** | **35** | **49** | **83** |
| **The limit** (see below) | **8.4** | **8.4** | **8.4** |
| Handlers have run on half, 90% and all of the shards; typical gather | 4.8, 12, 29 | 6.1, 15, 38 | 6.4, 35, 71 |
| Replies have arrived from half, 90% and all; typical gather | 11, 19, 35 | 15, 23, 49 | 12, 42, 83 |
| The same for the slowest 1% | 155, 204, missed | missed; 3.8% were shed | 202, 301, 563 |
| **Of the median machine's 4 vCPUs:** computing in the job and the node | 0.44 | 0.72 | 0.20 |
| Sending and receiving in the VM's tunnel | 0.89 | 0.91 | 0.92 |
| Waiting for the disk | 0 | 0.02 | 0 |
| Waiting for the hypervisor | 0.45 | 0.52 | 0.64 |
| Idle, waiting for datagrams | 2.19 | 1.79 | 2.26 |
| Threads that wait for a vCPU on average: the job's and the node's; the tunnel's | 0.4; 2.8 | 1.2; 3.2 | 0.3; 2.5 |
| **Slow machines,** which lose over one vCPU, % | 27 | 32 | 32 |
| Last replies that come from those, % | 49 | 64 | 75 |
| Last replies of twice the mean size, % | 7 | 6 | 5 |
| Last replies whose handler ran only after 90% had arrived, % | 85 | 83 | 93 |
| Misses that a slow machine leads, % | 63 | 54 | 48 |

About 100 gathers overlap at any time, so the machines' time is that of the whole run, and not of one gather's first 90%. The kernel samples it, so a column adds up to only about 4.

**The limit** is one round trip, plus the time in which the lead's machine can receive 250 replies. The least round trip was 2.4 ms. The tunnel's busiest process took 0.37 vCPUs for 15,700 packets a second, which is 24 µs each, and 6 ms for a gather.
The bytes would take 0.4 ms at 10 Gbit/s, so without a tunnel the limit would be under 3 ms.

**So a typical gather takes four times the limit, and half of that is the tail.** The median shard answers within 1.4 times the limit. The machines mostly wait. The last replies are hedges and retries, and not large ones.

**Why the last were last.** On this cluster, half of them came from slower machines. On a quieter one, where 6% of the machines were slow, the phases were still 12, 20 and 34 ms, and only 6% of the last replies came from those.
There I counted the gathers that the last reply's machine had itself started in the 90 ms before. Beyond chance, that was 0.8 gathers for each last reply: 0.2 small ones, 0.3 medium and 0.3 of over 2 MB.
So the tail waits for others. While one host receives its replies, the requests to the other seven queue behind them in the machine's tunnel, which has no priorities.

## Repeating the slow shards' work earlier

I calibrated the simulator to that table (`uniform` on 504 hosts, `--rtt 2ms`, `jitter_us=1500`, `datagram_cpu_us=8`, `max_wake_up_delay_us=9000`). It promised that earlier hedges and requests without relays would together remove over half of the misses.
But it has no queue that eight hosts share. Which of them gains on machines? The noise changes by the minute, so the eight hosts of each machine ran eight variants at once. Each row has 25,000 gathers on the quieter cluster, and an error of 0.16 points.

| Variant | Simulator, % on time | Machines | Typical gather, ms |
|---|---|---|---|
| Before: hedges at 1.25 times the 90th percentile, for at most 4% of the requests | 97.5 | 93.2 | 35.1 |
| **At the 90th percentile, for at most 8%** | 97.9 | **93.6** | 33.0 |
| That, at the 80th percentile | 98.3 | 93.4 | 32.2 |
| That, without the further wait for a late relay's group | 98.2 | 93.4 | 32.0 |
| That, without relays if the timeout is short | 98.5 to 98.7 | 92.4 | 33.2 |
| That, without any relays | | 91.8 | 34.8 |
| The third to fifth rows together, and hedges for half of the shards near the deadline | 98.9 | 90.5 | 35.5 |
| Only near the deadline: earlier hedges for half of the shards, and no relays | | 90.1 | 37.4 |

**My guess and the simulator were both wrong.** Each direct request and each hedge is one or more packets in the lead's tunnel, which is the limit. Without relays the median reply came 7 ms later.

On a third, noisy cluster, with 27,000 gathers each: 90.2% before, 90.0% with the earlier hedge alone, and 90.5% with the larger budget too. Without the early hedges near the deadline it was 89.1%, so those stay.
The second row is kept. It gains about 0.4 points and 2 to 3 ms, and deletes a constant. Its runs also started with a full budget, which two tests rejected, so a new lead still starts with a quarter.
On three seeds each of the simulator's four `compute` cases with three replicas, the change stayed within 0.4 points.

## Keeping the queue short

Would paced requests keep the lead's tunnel free for the other hosts, and gain more than they cost? All hosts must do that together, so the variants ran in turn on the third cluster, twice.

| Variant | On time, % | 90% have arrived; all, ms |
|---|---|---|
| All requests at once | 85.8, 89.5 | 26, 22; 51, 43 |
| 25 µs for each reply, and 2.5 Gbit/s | 86.5, 89.6 | 27, 24; 51, 43 |
| 50 µs and 1.5 Gbit/s | 86.6, 87.0 | 31, 30; 53, 52 |
| 35 µs, 2 Gbit/s, and first grants of one datagram | 82.4, 88.5 | 31, 27; 59, 47 |
| No pacing, but `link_mbps = 2000` and a port buffer of 256 KiB | 90.2, 92.3 | 23, 20; 40, 36 |
| No pacing; a host counts as an outlier once 2% of its calls lose to a hedge, instead of 5% | 90.9, 91.0 | 21, 21; 39, 37 |

Pacing shortens the tail by no more than it adds at the start. The last two rows may gain a point or two, but the cluster was getting quieter, and the first row alone moved by 4 points. Neither was kept.
[The patch](../lab/experiments/hedge-and-pacing-variants.patch) has all variants.

## What stands in the way

- **The lead's packets.** Any remedy for the tail adds packets where they are slowest. Only relays that merge their groups' small replies would remove some. That makes a slow relay delay its group twice, and gains little on a network card without a tunnel, so it was not built.
- **Slow leads.** They have half of the misses on a noisy cluster, and no replica helps them. A load balancer should send the queries to other aggregators.
- **CPU time is the smaller part.** On healthy machines coflow's median reply comes 2 ms after bare UDP's. A profile of one machine is flat: no function of the library has over 3% of the node's time, and the kernel has over half.

## After the changes

Commit 9a29c890 on a fourth cluster, which was about as noisy as the first, with the same method. The limit is the same.

| | Embedded | Through `coflowd` | Bare UDP with hedging |
|---|---|---|---|
| On time, % | 92.4 | 87.7 | 78.0 |
| Handlers have run on half, 90% and all of the shards; typical gather | 4.7, 12, 26 | 5.5, 13, 31 | 6.1, 31, 61 |
| Replies have arrived from half, 90% and all; typical gather | 11, 18, 32 | 14, 21, 40 | 12, 38, 68 |
| The same for the slowest 1% | 109, 152, 201 | missed; 1.7% were shed | 142, 196, 292 |
| vCPUs in the job and the node; in the tunnel; stolen; idle | 0.45; 0.91; 0.47; 2.16 | 0.70; 0.92; 0.47; 1.89 | 0.20; 0.93; 0.74; 2.18 |
| Slow machines, and the last replies from those, % | 24, 39 | 24, 49 | 36, 73 |

The typical gather still takes 3.8 times the limit, so the aim of twice the limit is missed.

## `search` before the work on its speed

Commit c5f705a5 with [a trace of each shard](../lab/experiments/last-shard-variants.patch) and without link-time optimization, on 2,000 daemons of 250 VMs. The load began when every host had its witnesses, which took 7 s for half of them and 12 s for all.
The cluster was fairly quiet. Each column is one run of 7 to 19 counted seconds; `uniform` also ran eight variants of hedges, which differed by about 1 ms. Times are in milliseconds at the lead's daemon, of the gathers with timeouts from 150 ms that were not shed.

| | `search` | `search`, never shed | `uniform` | Bare UDP with hedging |
|---|---|---|---|---|
| Gathers on time, %; shed | 90.2; 2.3 | 87.8 | 97.2; 0 | 96.5, 95.2 |
| Stored coflows from 100 ms on time, %; shed | 46; 22 | 53 | | 99.8 with one replica |
| **Typical gather** | **38** | **47** | **23** | **25, 28** |
| **The limit,** as above | **8.4** | **8.4** | **8.4** | **8.4** |
| Half, 90% and all requests have left; typical gather | 0.7, 0.7, 0.7 | 0.8, 0.8, 0.8 | 0.5, 0.5, 0.5 | |
| Handlers have answered | 7, 13, 32 | 8, 15, 39 | 5, 8, 19 | |
| Replies have arrived | 13, 22, 38 | 16, 27, 47 | 10, 14, 23 | |
| Replies have arrived; slowest 1% | 112, 140, 188 | 206, missed | 49, 64, 82 | All: 97, 126 |
| **Of the median machine's 4 vCPUs:** computing in the daemons; in the jobs | 0.84; 0.28 | 0.98; 0.28 | 0.51; 0.24 | 0.17 |
| Sending and receiving in the tunnel | 1.13 | 1.23 | 0.88 | 0.83 |
| Waiting for the disk; for the hypervisor; idle | 0.07; 0.17; 1.47 | 0.09; 0.20; 1.20 | 0; 0.17; 2.20 | 0; 0.10; 2.86 |
| Threads that wait for a vCPU: daemons and jobs; the tunnel | 2.7; 3.0 | 3.9; 3.5 | 0.7; 2.3 | 0.1; 1.8 |
| Packets that it sends a second | 10,200 | 11,800 | 7,400 | 6,900 |
| Slow machines; the last replies from those; the late gathers that they lead, % | 7; 10; 21 | 6; 9; 14 | 5; 4; 22 | 7 |
| Late gathers that the 16 busiest leads have, % | 13 | 18 | 2 | |

A handler's time is the reply's arrival, less its wait in the lead's socket and half of its time in the network. 0.7.0 had 90.5% of the gathers and 15% of the stored coflows on time on the same machines.

**The stored coflows are the difference.** Without them and the skew, the daemons already miss two thirds as many gathers as bare UDP. A stored flow took 6.3 packets, 2.7 of them Receipts, and they come in bursts at one host.
Meanwhile the calls to the other seven hosts of its machine wait in the tunnel. So the last shards were mostly on healthy machines that were busy with others' work, and no [rule for hedges](last-shards-on-machines.md) helped much.

## `search` after the changes

Commit 0957533d with the same trace, seeds and method, on another cluster that was about as quiet. This build is not profile-guided. Eight hosts had not been seen with their witnesses 15 s after the start, and the load began after 22 s.
The [performance page](../docs/performance-machines.md#search-through-the-daemons) has three runs of the default build beside 0.7.0, which were 0.7 to 2.6 points lower than this one.

| | `search` | `uniform` | Bare UDP with hedging, three runs |
|---|---|---|---|
| Gathers on time, %; shed | 95.2; 0 | 97.4; 0 | 94.8 to 97.3 |
| Stored coflows from 100 ms on time, %; shed | 33; 42 | | 96 to 99.7 with one replica |
| **Typical gather** | **28** | **22** | **21 to 27** |
| **The limit** | **8.4** | **8.4** | **8.4** |
| Half, 90% and all requests have left; typical gather | 0.5, 0.5, 0.5 | 0.5, 0.5, 0.5 | |
| Handlers have answered | 6, 10, 23 | 5, 8, 18 | |
| Replies have arrived | 11, 17, 28 | 9, 14, 22 | |
| Replies have arrived; slowest 1% | 101, 128, 163 | 52, 67, 87 | All: 93 to 159 |
| **Of the median machine's 4 vCPUs:** computing in the daemons; in the jobs | 0.71; 0.29 | 0.50; 0.24 | 0.16 |
| Sending and receiving in the tunnel | 1.00 | 0.87 | 0.82 |
| Waiting for the disk; for the hypervisor; idle | 0.05; 0.17; 1.77 | 0; 0.14; 2.24 | 0; 0.10; 2.90 |
| Threads that wait for a vCPU: daemons and jobs; the tunnel | 1.7; 2.4 | 0.7; 2.2 | 0.1; 1.8 |
| Packets that it sends a second | 8,500 | 7,200 | |
| Slow machines; the last replies from those; the late gathers that they lead, % | 6; 4; 28 | 6; 5; 31 | |
| Late gathers that the 16 busiest leads have, % | 9 | 0 | |

This run shed twice as many stored coflows as the one before the changes, which accounts for a part of its gain. In 59% of its gathers the last shard had a hedge, which left after 19 ms and was answered after 26.

### What stands in the way now

| Missed target | Cause | Measurement |
|---|---|---|
| Half of bare UDP's misses: we have 1.1 to 2.7 times as many | Bare UDP has neither stored coflows nor skew. Each stored coflow's burst blocks its machine's tunnel, and the witness protocol fixes [most of a fan-out's packets](stored-flow-cost.md#what-stands-in-the-way) | `uniform` misses 2.6%, against 2.7% to 5.2% over bare UDP. `search` misses 4.8% to 7.4% |
| A typical gather within twice the limit: it takes 3.3 to 3.9 times | The tunnel is one queue. A reply waits behind its own gather's others, and the last behind another host's burst. Bare UDP takes 2.5 to 3.3 times | The median reply spends 7 ms in the network, and 1 ms in the hosts. Even the 90th percentile is at twice the limit, and [no rule for hedges](last-shards-on-machines.md) shortens the rest when all leads use it |
| Stored coflows cost the gathers under 2 points | They no longer get gathers shed, but still delay them | 0 to 1.0 points are shed. `search` is 2.2 to 4.8 points below the one run of `uniform`, which includes the skew |
| Half of bare UDP's share of the stored coflows, in two of three runs | A stored coflow has no replicas, and passes its slowest machine [several times in sequence](stored-flow-cost.md#the-chain). Two thirds of them involve any given machine | The least idle machine had 0.2 to 0.5 idle vCPUs in each run. With 0.4 the share was 58%, and with 0.5 and 0.2 it was 21% and 24%, so that alone does not explain the difference, which is undiagnosed |
| The three rows against bare UDP on one machine | See [the latency](gather-latency.md) and [the CPU time](profile-guided-build.md) | |
