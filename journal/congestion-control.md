# Congestion control for bulk coflows

## Problem

On [separate machines](separate-machines.md#the-tail-of-a-shuffle) the path is slower than `link_mbps`
and ignores DSCP. Bulk samples raised the RTT estimate from 3 ms to between 30 and 90 ms, windows grew
with it until bursts were lost, and an 80 GB shuffle had 72% of bare TCP's rate. Beside a 20 GB shuffle
and three power losses, 63.8% of the queries were on time instead of 84.3%.

## Reproduction

All simulator figures are from seed 11, with

    --link-mbps 10000 --port-buffer 1MiB --rtt 2ms --set jitter_us=500 --set initial_rtt_us=3000
    --set mtu=9000 --set sync_latency_us=1000 --set ignores_dscp=1

and the real rates and buffers below. A shuffle is 16 x 16 flows of 40 MB, in MB/s of one receiver. The
queries are 5 s of rialto-flat at a tenth of its load, cut to 40 flows each and folded onto 64 hosts; the
shuffle beside them has flows of 60 MB.

"After" is commit eeea5cd; the later changes are [below](#stalls-and-lagging-flows).

| Network | Real ports | Before | After |
|---|---|---|---|
| Correct: 2,000 Mbit/s as configured, 4 MiB, DSCP | | 241 | 241 |
| Even | 1,700 Mbit/s, 8 MB; the limit is about 209 | 208 | 207 |
| Uneven | 960 to 2,400 Mbit/s, 2 MB | 118, 1.7% dropped | 123, 0.6% |
| Shallow | 1,700 Mbit/s, 500 KB | 176, 5.5% dropped | 186, 4.4% |
| Queries without a shuffle | 400 to 1,000 Mbit/s, 8 MB, jitter 1.5 ms | 99.9% on time, p50 9.6 ms | 100%, 9.5 ms |
| Queries beside a shuffle | The same | 92.7%, p50 32 ms; 50 MB/s | 99.9%, 9.7 ms; 41 MB/s |

I expected a slow path with a deep FIFO to reproduce the lost throughput. It does not: the socket buffer
bounds a receiver's window at 3 MB, and the slowest port stays busy. The simulator shows the harm to
queries and the losses, but no P3 violation and not the 72%.

## The signal

| Option | Why not |
|---|---|
| The time from a Grant to its bytes | It includes the wait in the sender's scheduler and in low switch queues, which harm nobody. It would throttle bulk on a correct fabric |
| One-way delay, as in LEDBAT | The same for switch queues, and Data frames would need a timestamp that 0.2.0 cannot decode |
| A window for each flow, as in Swift | With 100 senders, a flow's share of the path is one datagram, and a grant needs 8 to be worth its CPU time |
| **A Ping in the control queue after each quarter of a window** | Chosen |

Only the last was built. A Ping meets exactly the queue that a query would, and 0.2.0 answers it. Its
nonce is the count of bytes so far, so the Pong is a cumulative acknowledgement and the window is
self-clocked. Both ends have one: a slow sender's queue is caused by all its receivers, of which none
sees more than one slow flow. The median of five samples separates a host's own queue from one peer's.

The base RTT is the least median, and at least `initial_rtt`: a plain minimum would pick a daemon on the
same machine. It rises only after the window has been at its minimum for 2 s, because a minimum that
expires under load absorbs the standing queue. The samples of bulk Grants go to an estimator of their own.

## Each change by itself

Simulator, MB/s and the dropped share.

| Change, in order | Uneven | Shallow | Other |
|---|---|---|---|
| Windows; a lost byte takes one byte from the window | 119, 0.9% | 118, 4.3% | |
| **A hole is requested after half the stall timeout once later bytes arrive** | 124, 0.7% | 133, 3.5% | |
| The same after the whole stall timeout | 121, 0.8% | 127, 3.9% | |
| Pacing at the window over the base RTT (not kept) | 123, 0.7% | 146, 3.1% | With the next row: 122 and 182 |
| **A lost byte takes a quarter of a byte** | 124, 0.7% | 175, 5.0% | |
| No reaction to loss | 119, 6.3% | 190, 17.9% | |
| A sender always rotates among its bulk flows | 123, 0.6% | 186, 4.6% | The correct network fell from 241 to 225 |
| **It rotates only for 0.5 s after its window shrank** | 123, 0.6% | 186, 4.4% | The correct network has 241 |

Without rotation a sender serves one flow until its grants are used up. Its whole window then waits at
one slow receiver while the others idle: 4 x 4 flows of 10 MB to ports of 200 Mbit/s took 2.39 s, against
1.63 s without congestion control and 1.67 s with rotation. A test found that; the 16 x 16 runs had not.

A window that the link could not fill stayed at its initial 256 KB, with a Ping every 64 KB. That raised
the control datagrams of rialto (1 s) from 11.0 to 15.9 a flow. Such a window now grows to 2 ms of link
time: 11.3.

## The targets

The [bulk throttle](bulk-throttle.md) has since replaced the second window.

Simulator. No single target serves both goals, so there are two windows, and the host's
traffic selects one. Bytes by which a coflow is behind schedule use the larger, so yielding cannot make a
reserved shuffle late.

| `shared_queue_delay` (ms) | 0.5 | **1** | 2 | 4 | 15 | 1,000 |
|---|---|---|---|---|---|---|
| Slow ports: queries on time (%), 100 alone | 99.9 | 99.9 | 99.9 | 99.9 | 98.4 | 93.1 |
| Their p50 (ms), 9.5 alone | 9.7 | 9.7 | 9.9 | 11.3 | 18.4 | 32.4 |
| Even ports: p50 (ms), 5.6 alone | 5.7 | 6.0 | 6.8 | 8.0 | 8.2 | 8.2 |
| Even ports: the shuffle (MB/s) | 112 | 148 | 178 | 194 | 204 | 204 |

| `bulk_queue_delay` (ms) | 2 | 5 | **15** |
|---|---|---|---|
| Even, uneven, shallow (MB/s) | 179, 111, 173 | 200, 118, 187 | 207, 123, 186 |

## Stalls and lagging flows

On separate machines the first version took 9.6 and 26.7 s in two of six runs of a shuffle that usually
takes 6. In the worse run one sender's VM had lost 1.4 of its 4 cores. A stall delays every Ping in flight,
so each one halved the window. That is inferred, since those runs recorded no windows, but the simulator
shows it with `max_steal_share`. In the good runs, senders that lost CPU time ran at 150 MB/s until the
others had finished, and then at over 200: equal shares of a receiver's window give a slow sender less.

| Simulator, MB/s | Up to 60% stolen in 20 ms periods | Up to 30% in 4 ms periods, `--link-mbps 2000` |
|---|---|---|
| `bulk_queue_delay` of 1 s | 108 | 188 |
| The first version | 49 | 188 |
| **The larger window shrinks only at a second late round** | 109 | 188 |
| A flow behind the mean gets up to 3 shares | 51 | 197 |
| **Both** | 108 | 197 |

Together they cost a little elsewhere: the uneven network fell from 123 to 117 with 1.0% dropped, and 50 x 50
flows from 202 to 196.

## A window for each coflow

The first versions had one pair of windows for each port. A review showed that one receiver with 200 ms of
delay then starved its sender's other bulk coflow: 100 MB took 48.7 s instead of 0.43 (simulator, 2 Gbit/s,
3 ms). Windows now belong to a coflow, and share only the base RTT: 0.43 s. With 5% loss to that receiver the
other coflow takes 1.1 s, against 0.56 s in 0.2.0 and 1.7 s without the loss, probably because the lossy
coflow has the earlier deadline and now recovers sooner. The price is that each new coflow starts with a
window of 256 KB, so many short bulk coflows are hardly controlled. Figures with one bulk coflow are unchanged.

## Separate machines

32 VMs with 4 vCPUs, MTU 9000, `initial_rtt` 3 ms, `link_mbps = 10000` and a 1 MiB port buffer unless stated.
Old is d8289ca. New also has other changes since then, among them fewer control datagrams and a cheaper replay.
Runs alternated, and every run is listed or counted. Single VMs lost up to 1.6 cores to other tenants.

| 16 x 16 flows of 62.5 MB | MB/s per receiver |
|---|---|
| Bare TCP without a disk, slowest receiver | 205, 192 |
| Old | 165, 165, 143; 158 at `link_mbps = 2000` |
| The first version | 170, 169; 105, 37, 152, 156 at `link_mbps = 2000` |
| With the rule for stalls | 176, 177 |
| Also with larger shares for lagging flows | 154 |

Two more runs, one old and one of the last row, were void because their replays started late. So the larger
shares have no measured gain here. In that one run 14 of the 16 senders stayed within 4% of each other.

| 80 GB, 16 x 16 flows, in order | Time | MB/s per receiver | Share of 191 MB/s | Peak memory |
|---|---|---|---|---|
| New, 350e7fd | 19.1 s | 262 | 137% | 86 MB |
| Bare TCP without a disk | | 191 to 239 | | |
| Old | 20.9 s | 239 | 125% | 64 MB |
| New, 17002af | 31.6 s | 158 | 83% | 91 MB |
| Bare TCP; void, it overlapped the last run's reads | | 122 to 188 | | |
| Old; one replay started 1.5 s late | 29.1 s | 172 | 90% | 67 MB |

All were on time and verified, with 0 violations. In the slow new run one receiver took about 165 MB/s
throughout with a window above 3 MB, one sender lagged too, and 13 receivers had 97% by 18.5 s. Whether that
receiver's CPU or its disk was the limit was not measured. So congestion control shows no gain in throughput:
the VMs vary more than the versions do. The earlier 72% was at `link_mbps = 2000`, which caps a host at
247 MB/s and keeps a fast one from making up for lost time. The probe is Python with a thread for each flow,
and coflow exceeding it shows that it understates the network.

Queries: `search` on 128 daemons at load 0.8, seed 41, 2,454 coflows in 16 s. A 20 GB shuffle of 48 x 48 flows
starts at 0.5 s on three of each machine's four daemons, so every query shares machines with it. No faults.

| | On time (%) | p90 (ms) | Longest split (ms) | Violations | The shuffle (s) |
|---|---|---|---|---|---|
| New, no shuffle | 99.4, 98.4, 99.4 | 26 to 27 | 3 | 0 | |
| The same, just after an 80 GB run | 82.8, 75.2 | 107, 154 | 34 | 0 | |
| Old | 83.5, 83.7, 84.4 | 107 to 123 | 211 | 1 of P2, 1 of P3 | 5.5 to 6.4 |
| New | 96.6, 96.8, 97.8, 96.9, 98.0 | 39 to 48 | 13 | 0 | 17.2 to 19.5 |

In the two bad runs without a shuffle the replays' p99 send lag was about 90 ms; deleting the 80 GB may be the
cause. Old was not run without a shuffle. Against the other three, the shuffle now costs 1.8 points instead of 15,
and takes three times as long. The target of 0.5 points is missed. The rest seems to be CPU time: the median
machine has 2 busy cores with the shuffle and 0.6 without.

| Tried to close the gap, one run each | On time (%) | The shuffle (MB/s) |
|---|---|---|
| `shared_queue_delay` of 10 µs | 97.6 | 69 |
| The largest of 5 samples instead of the median (8 GB shuffle) | 97.5 | 61 |
| The second largest, and pauses of up to 15 ms at the minimum window (8 GB) | 97.6 | 27 |

None was kept. At 27 MB/s the daemons still used 0.5 cores: granted bytes that wait for the sender's window look
lost, and one receiver sent 500 probes a second (150 at the defaults). A receiver that counted those bytes against
its own window would avoid that, and is the next thing to try.

## Costs elsewhere

Simulator, on time (%), d8289ca and then 17002af (350e7fd for the last three): fanin 92.96 and 92.96, mixed 94.95 and
94.95, its seed 2 94.23 and 94.27, rialto (1 s) 100 and 100, crossed 90.14 and 90.14, dense 73.16 and 73.49, facebook
86.68 and 86.96. Every bulk coflow was on time; rialto's longest took 1.71 and 1.73 s. The changes on traces without bulk
come from other commits.

One flow on loopback (`compare_loopback.py tls`, processes on one shared machine, alternately), in Gbit/s: 8.8 old and
8.6 with the first version under load; later 9.8 and 8.2 old (a third run gave no result within 40 s), and 11.5, 10.9 and
9.9 new, which includes other work on the CPU cost.
