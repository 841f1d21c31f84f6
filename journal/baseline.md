# The baseline

The first commit that did the main job from start to finish is 34b8a69 (tag `baseline`).

## Processes on one machine

`coflow bench --trace fanin.csv --hosts 512 --link-mbps 100`, seed 1, in the order run, on a 32-core VM
that ran nothing else. Its host was contended: the last column is the mean number of vCPUs waiting for a
physical CPU, over a period that also includes other measurements.

| Commit | On time, % | Violations | `cpu_us_per_flow` | Control datagrams per flow | Dropped, % | Waiting vCPUs |
|---|---|---|---|---|---|---|
| 34b8a69 | 8.3 | 1,511 | 861 | 10.85 | 58 | 5.7 |
| d0e9f70 | 87.4 | 0 | 312 | 1.55 | 0 | 4.2 |
| 34b8a69 | 75.5 | 3 | 396 | 2.57 | 0.5 | 0.6 |
| d0e9f70 | 88.4 | 0 | 302 | 1.55 | 0 | 1.3 |
| 34b8a69 | 71.4 | 6 | 441 | 2.58 | 0.1 | 2.1 |
| d0e9f70 | 91.7 | 0 | 286 | 1.53 | 0 | 0.6 |

The examples were P3, and P2 in the baseline's last run. On smoke both commits had 93 of 93 on time, at
763 to 936 µs per flow for the baseline (three runs) and 911 for d0e9f70 (one).
[cpu-per-flow.md](cpu-per-flow.md) has a steadier series, with the baseline at 83.5% to 85.3%.

The baseline's collapse in the first row is not fixed: in the same period d0e9f70 collapsed on fanin at
load 1.5, mixed and crossed ([figures](../docs/performance-one-machine.md)). In crossed, senders stamped
both priorities for as long as 11 s. The cause was not isolated; the machine was over 80% busy in each.

## Simulator

Percent on time, seed 1, one run each. The baseline's column was measured on the same core code four
minutes earlier, at its first commit, 1f5e0a9.

| Trace | Baseline | d0e9f70 |
|---|---|---|
| fanin, load 0.5 | 95.5 | 96.9 |
| fanin | 88.2 | 92.5 |
| fanin, load 1.5 | 80.8 | 87.7 |
| mixed | 88.8 | 94.5 |
| crossed | 73.6 | 87.9 |
| incast | 98.8 | 100.0 |
| dense | 57.7 | 61.9 |

## Release 0.5.0

Release builds ran alternately on a 32-core VM that ran nothing else, with 5 s of the fan-in trace on 512 daemons at 100 Mbps and one disk.

| Seed | Baseline, stored: on time, % | Violations | µs a flow | cf7c7fd, gathers: on time, % | µs a flow | cf7c7fd, stored: on time, % |
|---|---|---|---|---|---|---|
| 11 | 37.4 | 2 | 449 | Output lost | | |
| 12 | 79.0 | 3 | 393 | 91.9 | 238 | 7.0 |
| 13 | 87.8 | 0 | 349 | 93.1 | 266 | 8.6 |

cf7c7fd had no violation. Eight vCPUs waited for the host during the first row. [The series against 0.4.0](earlier-figures.md#overloaded-fan-ins-on-shaped-links)
shows that the collapse of stored coflows needs the disk: tmpfs has 90%.

The two-tier search ran against 0.4.0 twice. This is the first series, shortly before 3963571, with no waiting vCPUs; each cell is the median and range of three runs.

| Nodes | 0.4.0: µs a flow | 0.5.0 | 0.4.0: p50, ms | 0.5.0 |
|---|---|---|---|---|
| Embedded | 140 (140 to 151) | 151 (150 to 156) | 1.83 (1.76 to 1.85) | 1.71 (1.70 to 1.78) |
| `coflowd` | 286 (284 to 292) | 303 (300 to 307) | 2.41 (2.40 to 2.41) | 2.54 (2.51 to 2.62) |

gRPC's p50 was 4.0 ms. All four figures are within 10%. In [the second series](earlier-figures.md#a-two-tier-search), of 1e3626a on a contended
host, they are 17% to 34% worse than 0.4.0's, and one run was many times slower. Whether the later commits or the host caused that is not known.
