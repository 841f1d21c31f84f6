# Why faults cost uninvolved coflows on the mixed trace

## Problem

With random faults, coflows that touch no failed host were on time 1.5 to 1.9 points less often than
without faults on the mixed trace, but not on the fan-in trace. The target is 1 point. Many of those lost
had started just after a heal, so the guess was recovery traffic.

## Measurements

Simulator at eeea5cd, 512 hosts at 100 Mbps, `--faults random --fault-interval 250ms`, compared by
`lab/benchmarks/soak/compare_uninvolved.py` with seed 811 at an interval of 10000s. Removing the trace's one bulk
coflow leaves a seed's uninvolved coflows the same.

| Seed | Uninvolved | Points lost | The bulk coflow ends at (12.0 s without faults) | Points lost without the bulk coflow |
|---|---|---|---|---|
| 811 | 1,278 | 1.6 | 18.0 s | 0.3 |
| 812 | 1,178 | 2.1 | missed at 20 s | 0.8 |
| 813 | 1,247 | not run | | 0.6 |

At the default interval of about 0.8 s, seeds 811 to 813 lose 0.5 to 0.8 points with the bulk coflow. Two
runs without faults differ in 15 of 2,355 coflows each way, so 0.3 points is noise.

The guess explains little. About 5% of the coflows that start within 25 ms of a heal are lost, but so are
3% to 4% of those that start 400 to 800 ms after one, and 1% of the later ones. And 52 of the 60 lost start
after 10.5 s of the 20.

## Cause

The bulk coflow has all of the 16 busiest hosts as receivers, so their faults delay it, and an empty disk
undoes its progress there. It then runs for 6 to 8 s longer than without faults. Being behind schedule,
it may take up to half of those ports ahead of the queries; that share was not measured by itself.

That bulk must not starve is the design's choice. A lower `bulk_share`
would move the loss from the queries to the shuffle. Seed 812 shows the worst case, a shuffle that takes
its share and still misses; dropping the protection once the rest no longer fits it was not tried.

## Losing less at a restart

A blob is synced every 28 MiB, so 16 flows of 1.6 MB that advance together lose everything at a restart,
and the shuffle then catches up in its protected slice, at the expense of queries. Simulator, change in
points for fault seeds 811 to 815:

| Version | 811 | 812 | 813 | 814 | 815 |
|---|---|---|---|---|---|
| Working set of 16 | -1.6 | -2.6 | -0.6 | -1.0 | -0.3 |
| The same, without the shuffle | -0.3 | -0.5 | -0.2 | -0.4 | 0 |
| Working set of 3 | -0.3 | -1.7 | -0.8 | -0.7 | -0.3 |
| **3 to 16, by the port time of a round trip** | -0.2 | -2.0 | -0.6 | -0.8 | -0.5 |

In seed 812 the busiest receiver returns with an empty disk 3 s before the shuffle's deadline. An admitted
coflow is never a victim, so it takes half of that port until then. Syncing blobs by time was not built:
it would not help there either.

A shuffle alone, in MB/s of one receiver before and after: 11.5 and 10.8 (16 x 16 at 100 Mbps), 10.9 and
11.0 (32 x 32), 114.9 both times (16 x 16 at 1 Gbps), 107.8 and 113.0 (64 x 64).
