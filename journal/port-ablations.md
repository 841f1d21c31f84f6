# Which of the ports' mechanisms earn their place

**Problem.** `src/core/port` has a dozen estimators and controllers besides the overload controller. Each was added for one case, and later ones might have made earlier ones
needless. So each was switched off by itself, on the cases that it should matter to.

Simulator, shortly before commit 3a9a690 unless noted; percent on time, as the mean of tuning seeds 11 and 12, or from one seed for `aggregator` and the overloads.

| Without | Case | With | Without |
|---|---|---|---|
| `PathEstimator` | `fanin`, `link_mbps` 50 times too high | 92.2 | 8.1 |
| The estimate in grants | The same as stored coflows | 91.5 | 88.6 |
| `BaseRttMeter` | The same as gathers; with a 2 ms round trip | 92.2; 92.0 | 80.8; 15.7 |
| `UplinkMonitor` | `racks`, 240 hosts; one seed collapsed even with it | 70.0 | 64.3 |
| `DemotedTrafficWindow`, at 3b8d3b6 | `racks`, 80 hosts, seed 1 | 83.7 | 72.0 |
| `PortMeter` | `aggregator` with a Poll every 400 µs: gathers; stored | 60.8; 85.8 | 42.0; 81.5 |
| `BurstLimit` | The same | 60.8; 85.8 | 33.2; 81.5 |
| The overhead share, at 0e52adb | crossed, seeds 211 and 212 | 86.1 | 85.0 |
| The pacer's refund of idle time | dense, the same seeds | 73.2 | 72.0 |
| `CpuMeter` | Goodput of gathers at 2 and 5 times a receiver's CPU | 95, 100 | 83, 84 |
| | The same for a sender's CPU | 57, 85 | 89, 72 |
| `DrainMeter` | Admitted coflows that miss at 2 and 5 times a disk's rate, % | 2.9, 2.7 | 4.8, 7.0 |
| The sustained share for bulk | Shuffles on time in `large-bulk`, `link_mbps` 10 times too high | 2 of 2 | 0 of 2 |
| The queries' credit | `large-bulk` on paths of 70% of `link_mbps` | 41.4 | 34.5 |
| The separate round trip for bulk | `BulkShuffleKeepsThePortsBusyOnALongPath` | Passes | Fails |
| `CongestionControl` | `QueriesMeetTheirDeadlinesBesideAShuffle` | Passes | Fails |
| `BulkThrottle` | `large-bulk` | 70.1 | 70.1; it is for [disks and CPUs](bulk-throttle.md) |

**Nothing was deleted.** Every mechanism gains something on its own case, and each changed little on the others that were run. The weakest evidence is for `DrainMeter`, which gains no goodput beside the
overload controller, and for the queries' credit, whose case varies by 10 points between builds. The performance campaign was run only for `PathEstimator`, where it found
[harm under jitter](measured-capacity.md#jitter-looked-like-a-slow-path).

## A wrong deletion

Once [resends slowed a port](shared-uplinks.md#resends-kept-one-uplink-full), `racks` on 240 hosts had 81.9% without `DemotedTrafficWindow` and 80.8% with it. fanin, crossed and dense
were equal or slightly better without it, and I deleted it. `OverloadTest` then failed on 80 hosts, where one seed of three lost 12 points. My guess is that starved demoted bytes fill the
uplink's buffer while the queries' queue stays short, so that the monitor sees no overload. The window was restored.
