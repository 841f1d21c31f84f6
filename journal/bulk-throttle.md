# Bulk beside queries

**Problem.** Bulk yielded only the network. A shuffle with a timeout of 120 s ended within seconds, and took the CPU from
the gathers meanwhile. A large flow to a slow disk made most stored queries miss. An earlier attempt had lowered a bulk
coflow's [window](congestion-control.md#separate-machines), but the smallest window still passed 69 MB/s, where the
deadline needed about 1.

## Options

| Option | Why not |
|---|---|
| Always pace bulk at the rate of its deadline | Not built. One query a second would make a flow of seconds take most of its hour |
| A loop on the queries' misses | Not built. A shard does not learn of misses, and a lead sees too few to resolve 0.5 points |
| A loop for each of the CPU, the disk and the path | Not built. They would all set the same rate |
| **One rate, between that of the deadline and the link's, which halves at any long delay** | Chosen. It replaces the second window of each bulk coflow |

A delay is long above a tenth of the shortest recent query timeout. On a machine that has such delays without any bulk, the
rate stays at the deadline's. That is deliberate: the loop cannot tell who caused a delay.

The first version also lowered the rate to twice what bulk had recently used. In the simulator's mixed trace, that cost
0.5 to 0.9 points: seeds 1 to 3 had 93.1%, 92.7% and 94.3%, and now have 94.0%, 93.2% and 95.0%. Bulk that queries had starved
probably started slowly in each gap, fell behind schedule, and was then protected. The rate now follows the use only after a long delay. The runs on real
processes below precede this change.

## A slow disk

24 VMs with 4 vCPUs. One flow of 500 MB goes to a host whose disk is capped at 38 MiB/s, beside 40 stored queries a second for
15 s, with timeouts of 250 ms.

| Change, in order | Queries on time, % | The flow, s |
|---|---|---|
| 0.4.0 | 26.0 | 12.8 |
| The throttle | 84.7 | 18.8 |
| **Beside queries, blobs are written and synced in parts of 1 MiB** | 100, 100 | 17.9, 19.9 |

I expected the rate limit to suffice. But the misses came in runs of about 0.75 s, which is one sync of 28 MiB at that
disk's rate. No average rate helps against that burst. In the simulator, a part of 1 MiB alone then
reached the delay target, and 200 MB took 19 s beside queries. The parts are now 512 KiB, which was not run on the VMs.

## A shuffle

The same VMs with 192 daemons, running `uniform` for 15 s. After 2 s, a shuffle of 2.15 GB in 24 x 24 flows starts, with a
timeout of 120 s. Each run with the shuffle directly followed the run without it.

| Version | Gathers on time without the shuffle, % | With it | The shuffle, s |
|---|---|---|---|
| 0.4.0 | 89.7, 99.6, 99.6 | 87.2, 98.8, 98.8 | 14.0, 4.2, 4.3 |
| The throttle | 86.7, 99.3, 99.6 | 98.2, 96.9, 99.5 | 14.9, 14.9, 14.7 |
| Also small blob writes and second copies | 82.0, 99.4, 97.8 | 98.9, 97.8, 95.0 | 15.1, 15.0, 15.2 |

The throttle acts: the shuffle now ends only after the gathers do. But **these runs show no gain for the gathers**. The
VMs vary by more than the target of 0.5 points, and leaving out each series' first pair, the shuffle cost 0.8 points in 0.4.0 and
0.05 to 2.9 now. One known cost remains. A sender's throttle holds bytes that its receiver has granted, so they look lost:
two runs had 44,000 and 57,000 resend requests, and 28% to 37% more control datagrams. A sender that reported its rate to the receiver would
avoid that.

## One machine

`lab/benchmarks/stalls` on 8 CPUs, one run each, with the throttle and without the small blob writes. Other programs used the
same disk.

| Case | Stored queries on time, % | Gathers | The job, s |
|---|---|---|---|
| `alone` | 100 | 100 | |
| `large-flow` | 98.96 | 100 | 20.1 |
| `million-flows` | 96.7 | 98.3 | 18.6 |
| `small-coflow-user` | 95.2 | 100 | |

With second copies and parts of 512 KiB, `large-flow` had 97.1% and 100%, and `million-flows` 97.0% and 98.0%.

With a million flows, single iterations of the event loops took 20 to 100 ms, which no rate limit shortens. The last
case has no bulk, so its gain over the 25% of 0.4.0 is not the throttle's; that figure came from a loaded machine.

## Stalls are judged by the queries' slack

Beside gathers with a p99 of 12 ms and a timeout of 100 ms, the throttle [slowed Dask's shuffles](dask-shuffle.md#what-limited-the-receivers).
Where jobs and daemons share CPUs, an event loop stalls for 10 ms at any rate of bulk.

| Option | Result |
|---|---|
| Every delay may take 30% of the least slack of the recent queries | Bulk kept a queue on a slow path that suited a query of 300 ms, and the next one of 30 ms missed (`SlowPathTest`) |
| **Only a stall may. A queue on the path or at the disk keeps its limit of a tenth of the timeout** | Chosen. Those queues are certainly the bulk's own |

The slack is the time that a query had left when it was done at this host, so queries that bulk delays tighten the limit themselves.

Dask's sort of 10 GB ran on a 32-vCPU VM, with the two commits in turn. Each time is a process's second run, in seconds.

| Version | `coflow.dask` | P2P, directly afterwards |
|---|---|---|
| 245e4ff | 15.0, 15.9; one output was lost | Not run |
| 3a9a690 | 12.6, 19.0, 16.7 | 19.0, 25.0, 23.9 |

That is 1.31 to 1.52 times P2P's speed, with every gather on time. But the VM waited for its host's CPUs for 3 to 212 s in a run, so **these runs do
not separate the change's gain from noise**. In the simulator, 200 MB beside stalls of 40 ms and queries of 250 ms took over 4 s before and takes under 3.

## Granted bytes that a sender holds

A throttled sender of a shuffle holds each grant for seconds, and its receivers kept probing each flow meanwhile.

| Option | Verdict |
|---|---|
| The sender reports its rate in every datagram | Not built. The receiver would also need the number of flows that share that rate |
| A timeout from the measured time between a grant and its bytes | Not built. A real loss would lengthen it too |
| **The sender answers a probe for queued bytes with an empty Data frame** | Chosen. All flows of the coflow then wait for three times that delay |

In the simulator, 16 x 16 flows of 3 MB ran beside 400 gathers a second on 64 hosts with CPU costs and stolen time. The shuffle added 85,000 control
datagrams before and 25,000 now, which include its grants and Pings. It cost the gathers under 0.1 points in both versions, so this model does not
reproduce the loss on the VMs. The same answer for the flows of queries gained nothing on hot-senders (89.8% with and without), and added 3% to the control datagrams.

## A million small flows

The misses beside `million-flows` came in two bursts, at the coflow's start and at its end. I had blamed long iterations of the event loop. The first burst had another
cause: a flow that fits in its Offer bypassed the congestion window, so no Ping followed it and the throttle had no signal.

Charging only the Offers that carry a whole flow changed nothing. An Offer that waits loses its permission to carry payload, and so escaped again. Now every announcement of a
bulk coflow counts as a full datagram. In the simulator, stored queries beside 40,000 flows to a slow CPU rose from 39% on time to 100%. On real daemons in tmpfs, the first burst
fell from 258 and 297 stored queries to 14, in one run that also had a newer overload controller. The second burst remains.
