# Figures that were not measured again for 0.7.0

The performance pages had become a mixture of builds. They now have one commit, beside 0.6.0 and the first working version. This entry keeps the
other benchmarks' commands, targets and last results, which are of release 0.5.0 or earlier. Missed targets are in bold.

The sections up to "Wrong rates and shared links" are from the simulator, with seed 1 of 0.4.0 unless they name another build. The others are from processes on one VM with 32 vCPUs. Unless they
say otherwise, they have the median and the range of three alternating runs of commit 1e3626a, on a contended host. `compare_loopback.py` is in `lab/benchmarks/peers`.

## Random workloads

    coflow sim --performance-campaign 9001:500 --alternatives fifo,edf,shedding-off,one-replica,round-robin,random_stream=1

This ran at commit 5a0a1c1, on seeds that were not used for tuning, and no run broke a promise. The target against each alternative is a positive mean, 95% of the
seeds within 0.5 points, and none 3 below. The last row compares the defaults with themselves, so it shows what chance alone does.

| Against | Seeds | Mean difference, points | Within 0.5 points, % | Seeds 3 below | Worst, points |
|---|---|---|---|---|---|
| FIFO workers | 394 | +12.1 | 97.2 | **4** | -12.2 |
| Deadline order | 394 | +19.7 | 97.0 | **4** | -8.1 |
| Shedding off | 500 | +2.3 | **94.6** | **5** | -6.3 |
| One replica | 286 | +3.1 | **94.4** | **10** | -17.1 |
| Round robin | 286 | +0.4 | **90.2** | **8** | -22.8 |
| The defaults, with other random numbers in the nodes | 500 | 0.0 | 92.0 | 3 | -15.9 |

Of those 31 losses of 3 points or more, 21 are in the 66 seeds whose bottleneck is a CPU. At commit be61f22, after a change to the overload controller, those seeds had 22 such losses; the others were not run again.
In **16** seeds, 1% or more of the admitted gathers missed; 13 of them are bound by a link.
In **50**, 2% or more were at risk; 43 of them have an overloaded CPU or stolen CPU time.

## Traces

The traces are not in this repository; the [built-in workloads](../docs/workloads.md) of the same names resemble them.

| Trace | Hosts, Mbps | Traffic |
|---|---|---|
| fanin | 512, 100 | 120 coflows/s from 100 to 400 senders; the busiest receiver's load is 1.3 |
| mixed | 512, 100 | Fan-ins, one-to-many, shuffles and one bulk shuffle |
| crossed | 256, 100 | Mostly several receivers; the busiest one's load is 1.7 |
| dense | 80, 1,000 | Many-to-many, with deadlines of 1 to 3 times the time alone |
| facebook | 150, 1,000 | The same deadlines, with shapes from the Facebook trace of Chowdhury, Zhong and Stoica |

*Fluid* is the same scheduling policy without delay, loss or control traffic, and with all sizes known in advance.

Each cell lists seeds 1, 2 and 3 at commit 3b8d3b6; facebook has only seed 1. The targets are for seed 1, which was also watched during
development. The overload controller shed no coflow in these runs.

| On time, % | fanin | mixed | crossed | dense | facebook |
|---|---|---|---|---|---|
| Two synced copies, the default | **92.9**, 94.7, 94.6 | 94.4, 93.4, 95.2 | **87.9**, 86.6, 87.2 | **71.3**, 71.3, 73.2 | **87.5** |
| `--recomputable` | | | **89.0**, 87.6, 88.0 | 74.6, 74.3, 76.4 | 88.6 |
| Target | 93.0 | 94.1 | 91 | 73.5 | 88.5 |
| Fluid | 93.5 | 95.9 | 92.8, 91.9, 92.2 | 75.6, 76.0, 78.0 | 91.5 |

Under 1% of the admitted coflows should miss. With the default, **1.1% to 2.2%** do on dense, and **1.04%** on facebook. With `--recomputable`
those shares are 0.88% to 0.98%, and 0.63%. The journal has [what limits crossed](trace-gap.md#what-limits-crossed).

## The cost of two synced copies

    coflow sim --workload NAME --api stored --duration-s 5 --seed N [--recomputable]

Simulator, 16 hosts, seeds 21 to 23: the median percent on time, and the worst in parentheses.

| Workload | 0.4.0 | Default | Recomputable |
|---|---|---|---|
| fanin | 94.2 (93.0) | 94.2 (93.2) | 94.2 (93.2) |
| mixed | 93.4 (93.0) | 92.4 (92.2) | 92.5 (92.3) |
| crossed | 87.7 (87.3) | 87.6 (87.5) | 88.3 (87.8) |

`repair_time_bench` simulates the rebuild of a lost disk while queries fill half of a 1 Gbps port, in one run of each case.
All queries complete. The limit is 2 s plus the bytes at the leftover bandwidth.

| Flows | Receiver returns empty | Sender returns empty | Limit |
|---|---|---|---|
| 10 of 10 KB | 0.26 s | Under 0.01 s | 2.0 s |
| 20,000 of 1 KB | 1.96 s | 0.35 s | 2.3 s |
| 10 of 10 MB | 2.13 s | 0.90 s | 3.6 s |

## Gathers under stress

Each cell is the median of seeds 21 to 23 at commit 3b8d3b6, with the worst in parentheses. The links have 10 Gbps unless a row names a rate.

| Case | On time, % | Dropped at a port, mean % | Datagrams a flow, mean |
|---|---|---|---|
| `incast`: 400 replies of about 180 B, at 100 Mbps | 100 (100) | 0 | 2.20 |
| The same on an idle port: `--load 0.02` | 100 (100) | 0 | 2.06 |
| The varied-handlers trace, on an earlier build of 0.5.0: each query has its own handler time | 100 (100) | 0.23 | 5.72 |
| `aggregator` on 400 hosts, with `--set poll_interval_us=100` | 100 (100) | 0.23 | 4.77 |
| The same with `--rtt 300us --set jitter_us=300` | 99.7 (99.7) | 1.41 | 4.93 |
| `uniform` on 448 hosts, with `--loss 0.02` | 100 (100) | 0.04 | 5.38 |
| 150 gathers of 300 replies of 2 KB within 50 ms, at 1 Gbps, with `--loss 0.02 --request-bytes 8000 --rtt 1ms --set jitter_us=500` | 100 (99.3) | 0.34 | 10.49 |

The datagrams include the requests, the relays' frames and the probes of the port.

## A shuffle beside gathers

64 hosts run 400 gathers a second, each of 40 replies of 2 KB within 20 to 100 ms. The flags are `--link-mbps 10000 --rtt 2ms --port-buffer 1MiB`, and the
settings `mtu=9000`, `datagram_cpu_us=60`, `byte_cpu_ns=10`, `max_steal_share=0.3` and `steal_period_us=2000`. At commit 3b8d3b6, seeds 21 to 23 have a median of
99.95% on time and a worst of 99.90%. They have the same beside a shuffle of 16 x 16 flows of 3 MB with a timeout of 60 s, which completes. The target is a
cost of under 0.5 points. [Separate machines](bulk-throttle.md#a-shuffle) have not confirmed that.

## Wrong rates and shared links

These are the median and the worst of seeds 21 to 23 at commit 3b8d3b6. The wrong rates run `fanin` for 10 s on 128 hosts whose ports carry
200 Mbps. The racks run on 240 hosts: for 3 s as gathers, and for 1.5 s as stored coflows or with `fair`.

| On time, % | Gathers | Stored coflows | Target |
|---|---|---|---|
| `link_mbps` is right | 93.1, 91.3 | 92.6, 91.2 | |
| It is 2 times too high | 93.0, 91.4 | 92.1, 90.9 | Within 3 points of the first row |
| It is 50 times too high | 92.5, 90.2 | 91.2, 90.4 | The same |
| The rate halves midway | 82.7, 81.2 | 80.5, **77.6** | Within 3 points of the mean of the two right settings |
| That mean | 82.7, 81.9 | 82.3, 81.5 | |
| Rack uplinks are overloaded by 30% | 84.2, 84.0 | 84.6, 84.3 | At most half of the misses of `fair` |
| The same with `fair` and shedding off, seed 21 | 51.4 | 52.7 | |

On racks, at most 0.8% of the admitted stored coflows miss, and at most 0.3% of the admitted gathers.

## A two-tier search

    compare_loopback.py two-tier --duration-s 2 --threads 1

A root asks 4 aggregators, and each of them asks 25 shards for 2 KB, 100 times a second. Every query was on time.

| System | p50, ms | p99, ms | CPU time of a flow, µs |
|---|---|---|---|
| gRPC without TLS | 3.95 (3.86 to 4.47) | 6.4 (6.0 to 7.1) | 221 (214 to 251) |
| Embedded | **2.14** (1.75 to 11.2) | 3.1 (2.3 to 66) | **173** (155 to 426) |
| Embedded, 0.4.0 | 1.72 (1.72 to 2.18) | 2.5 (2.4 to 4.7) | 136 (134 to 161) |
| Through `coflowd` | **3.47** (2.80 to 45.5) | 6.6 (4.4 to 95) | **338** (315 to 765) |
| Through `coflowd`, 0.4.0 | 2.59 (2.36 to 4.12) | 3.6 (3.1 to 8.4) | 288 (271 to 352) |

The targets for p50 are half of gRPC's when embedded, and no more than gRPC's through `coflowd`. Both p50 and the CPU time should also be
within 10% of 0.4.0's. An [earlier commit on a quieter host](baseline.md#release-050) met all of these.

## Two synced copies

    coflow bench --workload NAME --api stored --hosts 32 --duration-s 4 --seed N [--recomputable]

32 daemons share 8 CPUs and one disk, which other work also used. The three versions ran in turn, with seeds 21 to 23. The table
has the median percent on time, its range, and the median CPU time for each flow.

| Workload | 0.4.0 | Default | Recomputable |
|---|---|---|---|
| fanin | 92.8 (91.8 to 93.3), 1,326 µs | 92.6 (90.9 to 92.8), 1,522 µs | 93.3 (91.8 to 93.4), 1,249 µs |
| mixed | 88.6 (88.2 to 92.4), 1,068 µs | 79.4 (79.1 to 84.7), 1,244 µs | 91.1 (91.1 to 93.7), 1,096 µs |
| crossed | 90.5 (89.1 to 91.5), 540 µs | 85.5 (84.4 to 88.4), 621 µs | 91.4 (91.3 to 91.9), 536 µs |

The shared disk causes the loss on `mixed`. In later runs on a busier disk the default had 77.7 (73.4 to 80.9) and 0.4.0 had
87.5 (86.2 to 89.2). With its data directories in tmpfs, the default had 93.2 and 88.6 on seeds 22 and 23.

## Rebuilding a lost disk

    PYTHONPATH=build/python lab/benchmarks/repair/repair_time.py --link-mbps R --load SHARE --stored-mb SIZE --seed N

Five daemons and their jobs share 8 CPUs and one disk, in a build without link-time optimization. One host returns with an empty disk while
stored queries take a share of every port in both directions. The time ends when no host has an unrepaired flow. The target is 2 s plus the
bytes at the link's payload rate less the queries' payload. Every flow was read back after the loss of a second disk.

| Link, queries' share | Flows and copies on the disk | Seeds | Repair time | Target |
|---|---|---|---|---|
| 200 Mbps, 30% | 60 to 62 MB in about 2,200 flows | 11 to 13 | 4.7 s (4.6 to 4.8) | 5.8 s |
| 200 Mbps, 70% | The same | 11 to 13 | 13.9 s (13.4 to 14.9) | 11.0 s, missed |
| 1 Gbps, 15% | 300 MB in about 10,900 flows | 11 and 12 | 7.7 and 8.2 s | 5.1 s, missed |

With `--stays-away`, the first row's copies were rebuilt on the other hosts within 27.1 s of the loss, which is less than `host_loss_timeout`, in one run.

## Rolling restarts

    build/bin/rolling_restart_bench --seed 11 --pause-ms 200 [--embedded --drain]

Two aggregators query 4 shards with 3 replicas each, 600 times a second, with a timeout of 100 ms. A handler sleeps
for 10 ms on average on one of 4 workers, which is half of the capacity. Every shard process and then every daemon is
restarted in turn. These are seeds 11 to 13 of a development build of 63d1eb5, on 8 CPUs of a busy machine.

| Restarted | Gathers | Failed or late | Slowest gather of a run, ms |
|---|---|---|---|
| Nothing | 3,539 | 0 | 21 |
| 12 shard processes | 4,854 | 0 | 28 to 33 |
| Their 12 daemons | 5,079 | 0 | 45 to 66 |
| The aggregators' daemons | 866 | 0 | 53 to 55 |
| 12 shard processes with embedded nodes | 5,015 | 0 | 43 to 52 |
| The aggregators' daemons, each after `drain` | 1,557 | 0 | 43 to 49 |

## Dask

    make test-dask
    PYTHONPATH=build/python build-dask/bin/python lab/benchmarks/interfaces/dask_queries.py build --seed 11

8 daemons and 16 workers share one disk, beside 100 gathers a second with a 100 ms timeout. Both methods have their defaults, and
times are in seconds. The targets are 1.3 times the speed of Dask's P2P shuffle on the large queries, and never to be slower.
Every gather was on time in every run, and the results were equal. The merge, the sort and the last row are of commit cf7c7fd.

| Query | P2P | `coflow.dask` | Speedup |
|---|---|---|---|
| Group-by of 10 GB with skewed keys | 17.1 (16.1 to 19.9) | 9.4 (8.8 to 10.5) | 1.83 |
| Merge of 10 GB with strings and nulls (`--query merge`) | 16.2 (16.2 to 16.7) | 11.0 (10.7 to 11.1) | 1.48 |
| Sort of 10 GB with strings and nulls (`--query sort`) | 17.5 (17.3 to 18.0) | 11.3 (11.0 to 12.0) | 1.55 |
| Group-by of 200 tiny partitions (`--partitions 200 --partition-bytes 64000`) | 1.92 (1.82 to 2.06) | 0.90 (0.82 to 0.96) | 2.1 |
| The same with 2,000 partitions | Not run | 7.8 (7.7 to 8.2) | |

The [journal](dask-shuffle.md) has the breakdown.

## Interference

    sudo lab/benchmarks/stalls/run.py build/bin

Queries run beside [one source of interference](../lab/benchmarks/stalls/README.md) at a time. The targets are
99% on time, and a p99.9 of the event loop's iteration time under 2 ms. These are single runs of a development
build of 63d1eb5, on 8 CPUs of a busy VM with a shared disk. Even the queries alone miss the 2 ms there, so
**that target is not shown**.

| Case | Stored queries on time | Gathers on time | Iteration p99.9 on the worst host, at most |
|---|---|---|---|
| `alone`, `disconnects`, and `restart`, whose start takes 0.8 s | 100% | 100% | 5 ms |
| `slow-source`, `stalled-source` | 100% | 100% | 10 ms |
| `blocked-log` | 100% | 100% | 2 ms |
| `top`, `leaked-coflows`, `leaked-flows` | 100% | 100% | 1 ms |
| `heavy-user` | **98.2%** | 99.4% | 20 ms |
| `open-flood` | 99.8% | 100% | 10 ms |

These are all the runs of commit 5a0a1c1, on 8 reserved CPUs of a VM at a load average of 15 to 70. The data directories were in tmpfs, except
for the runs that are marked with a dagger, which shared a disk with other programs.

| Case | Stored queries on time, % | Gathers on time, % | Iteration p99.9 on the worst host, at most |
|---|---|---|---|
| `large-flow` | 100, **97.2**† | 100, 100† | **10 ms**, 2 ms† |
| `million-flows` | 99.97 | 100 | **5 ms** |
| `small-coflow-user` | **92.5, 91.9, 71.2, 59.5**† | **95.8, 95.9, 87.4, 92.1**† | **10 to 20 ms** |
| `gather-burst` | **95.3**, 100† | **96.9**, 100† | **50 ms, 10 ms**† |

All 16,000 gathers of `gather-burst` completed, within 2.1 s.

## Stored queries in overload

The goodput of `overload_bench` at 2, 5 and 10 times the capacity has targets of 85, 85 and 80. The table also has the worst run: under 1% of the admitted queries should miss, all
should be on time from 1 s after the overload, and under 0.1% of the event loops' iterations should take over 2 ms. Misses are bold.

The stored queries were measured on processes on 8 CPUs of an AMD EPYC VM whose other 24 CPUs were busy, with `--data-root /dev/shm`, and a build of commit eb16bc9 with `-O2` and
without link-time optimization. The speed of a starved CPU there varies by a factor of two within a run, so its goodput is rough and can exceed 100.

| Scenario | API | Goodput, seed 11 | Goodput, seed 12 | Admitted misses, % | Recovered, % | Slow by the clock, % | Slow by CPU time, % |
|---|---|---|---|---|---|---|---|
| `path` | Stored | **77**, 100, 99 |  | 0.0 | 100 | 0.01 | 0.01 |
| `disk` | Stored | **84**, **78**, 78 |  | **2.5** | 100 | 0.00 | 0.00 |
| `receiver-cpu` | Stored | 94, **67**, **37** | **59**, **59**, **58** | **3.6** | **82** | **0.30** | 0.02 |
| `sender-cpu` | Stored | 88, **72**, **55** | **79**, **74**, **53** | **8.7** | **81** | **0.19** | **0.11** |
| `every-cpu` | Stored | **51**, **22**, **31** | **55**, **34**, **31** | **10.4** | **32** | **4.00** | **0.20** |

No outcome was unknown, no notice was late, and no gather of a second service with 30 s timeouts was shed. By the clock, an iteration on a
starved CPU includes its wait for that CPU. [The journal](cpu-overload.md) has the known causes of the misses. An empty cell was not measured.

## Overloaded fan-ins on shaped links

    coflow bench --trace fanin.csv --hosts 512 --link-mbps 100 [--api stored [--recomputable]]

The traces are 5 s of [fanin](#traces) with seeds 11 to 13, and the 512 daemons share one disk. No run broke a
promise. The CPU time is the daemons'. The target for gathers is 92% on time.

| Coflows | On time, % | In 0.4.0 | CPU time of a flow, µs | In 0.4.0 |
|---|---|---|---|---|
| Gathers | 93.4 (91.7 to 94.2) | 93.1 (91.9 to 93.2) | 276 (256 to 279) | 249 (227 to 333) |
| Stored | **13.9** (12.4 to 15.9) | 89.4 (73.1 to 91.6) | Most were shed | 334 (329 to 422) |
| Stored, with the data directories in tmpfs | 89.9 (88.6 to 90.0) | | 458 (446 to 472) | |
| Recomputable, one run | 92.4 | | 310 | |

Every sender of a stored coflow syncs a second copy. One disk cannot do that for 512 hosts, so the leads shed three quarters of the coflows.

## Release 0.7.0: search on noisy machines

On 2,000 hosts, of which a quarter were on slow VMs, `search` ran through `coflowd` with three replicas, once for each row.

| Rate, duration | Gathers on time, % | On time a second | Stored coflows from 100 ms on time, % |
|---|---|---|---|
| 3,000 a second, 60 s | **74.0** | 2,020 | **0.6** |
| Twice that, 12 s | 57.2 | 3,110 | 0 |
| Five times, 20 s | 21.9 | 3,000 | 0 |
| Bare UDP at 3,000 a second, with uniform traffic | 81.2 | | 32.8 with one replica |

The targets are no more missed gathers than bare UDP has, stored coflows within 10 points, and no fewer gathers on time a second in an overload. Only the last is met.
A stored coflow has no replicas, so it waits for the slowest machine, and in 0.7.0 [its traffic swamped that machine](probe-intervals.md). Most stored coflows were then shed.

These runs had 11 to 16 **late notices** each, and one **priority split** of 212 ms in all. They waited only 3 s for their last requests, and many had not ended by then, so they do not check P4.
