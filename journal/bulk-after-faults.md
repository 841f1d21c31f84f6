# Why faults cost uninvolved coflows on the mixed trace

## Problem

With random faults, coflows that touch no failed host were on time 1.5 to 1.9 points less often than
without faults on the mixed trace, but not on the fan-in trace. The target is 1 point. Many of those lost
had started just after a heal, so the guess was recovery traffic.

## Measurements

Simulator at eeea5cd, 512 hosts at 100 Mbps, `--faults random --fault-interval 250ms`, compared by
`bench/soak/compare_uninvolved.py` with seed 811 at an interval of 10000s. Removing the trace's one bulk
coflow leaves a seed's uninvolved coflows the same.

| Seed | Uninvolved | Points lost | The bulk coflow ends at (12.0 s without faults) | Points lost without the bulk coflow |
|---|---|---|---|---|
| 811 | 1,278 | 1.6 | 18.0 s | 0.3 |
| 812 | 1,178 | 2.1 | missed at 20 s | 0.8 |
| 813 | 1,247 | not run | | 0.6 |

At the default interval of about 0.8 s, seeds 811 to 813 lose 0.5 to 0.8 points with the bulk coflow. Two
runs without faults differ in 15 of 2,355 coflows each way, so 0.3 points is noise.

The guess was wrong. Between 3% and 5% of the coflows that start within 25 ms of a heal are lost, and about 3%
to 4% of those that start 400 to 800 ms after one. But 51 of the 60 lost start after 10.5 s of the 20.

## Cause

The bulk coflow has all of the 16 busiest hosts as receivers, so their faults delay it, and an empty disk
undoes its progress there. It then runs for 6 to 8 s longer than without faults. Being behind schedule,
it may take up to half of those ports ahead of the queries; that share was not measured by itself.

This is the design's choice that bulk must not starve, and nothing was changed. A lower `bulk_share`
would move the loss from the queries to the shuffle. Seed 812 shows the worst case, a shuffle that takes
its share and still misses; dropping the protection once the rest no longer fits it was not tried.
