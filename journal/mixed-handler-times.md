# A few long calls among many short ones

**Problem.** A workload that mixes many short handler calls with a few long ones was about 2 points below 0.6.0. Its traffic is unknown, so these cases are guesses at it.

All figures are shares on time in the simulator, as the median of three seeds with the worst in parentheses. Each trace has 12,000 gathers with Poisson arrivals, on 16 hosts at 1 Gbps. A gather has 8 random shards
and replies of 500 bytes, and `work_us` has a log-normal error of 0.25. A long call is as long on every replica. The stalls of `--stall-share` are not.

## Result

Seeds 11 to 13, which were not used for tuning.

| Long share | Short and long time, ms | Timeout, ms | Utilization | Workers | Replicas | 0.6.0 | 0.7.0 | Now |
|---|---|---|---|---|---|---|---|---|
| 3% of calls | 1, 40 | 100 | 80% | 4 | 3 | 99.7 (99.5) | **95.9** (95.3) | 99.7 (99.6) |
| 5% of calls | 2, 40 | 120 | 90% | 4 | 2 | 98.4 (97.8) | **96.0** (95.7) | 98.3 (97.4) |
| 3% of calls | 10, 400 | 1,000 | 80% | 4 | 3 | 99.7 (99.7) | **97.8** (97.7) | 99.8 (99.8) |
| 2% of calls | 1, 40 | 100 | 70% | 4 | 3 | 100 (99.9) | 99.8 (99.2) | 100 (100) |
| 5% of calls | 2, 40 | 120 | 90% | 4 | 1 | 97.4 (97.2) | 97.4 (97.4) | 97.5 (97.3) |
| 2% of calls | 1, 40 | 150 | 60% | 1 | 2 | 99.5 (99.4) | 99.4 (98.8) | 99.7 (99.1) |
| 2% of calls | 10, 400 | 1,000 | 60% | 1 | 2 | 96.3 (95.0) | **94.2** (93.7) | **94.7** (93.8) |
| 5% of gathers | 2, 50 | 60, 200 | 90% | 4 | 2 | 99.5 (99.2) | 99.2 (98.7) | 99.5 (99.4) |
| 2% of gathers | 1, 50 | 50, 400 | 80% | 4 | 3 | 99.3 (98.9) | 99.6 (99.5) | 99.5 (99.2) |
| 2% of gathers | 1, 50 | 50, 400 | 80% | 4 | 1 | 98.5 (96.8) | 98.8 (96.9) | 97.8 (97.5) |
| 5% of gathers | 2, 50 | 60, 200 | 120% | 4 | 1 | 96.6 (96.5) | 96.4 (96.3) | 96.3 (96.1) |
| 1% of calls stall | 1, 81 | 50 | 40% and the stalls | 4 | 2 | 97.0 (96.9) | **96.0** (95.1) | **96.3** (95.4) |
| 1% of calls stall | 2, 82 | 60 | 40% and the stalls | 1 | 3 | 92.0 (91.4) | 95.3 (95.0) | 94.7 (93.3) |

The rows with one replica differ by chance: over seeds 1 to 9, the one with 2% of gathers has 98.0, 97.7 and 97.7. Rows 7 and 12 remain below 0.6.0 there too, with 94.5 against 95.7 and 97.2 against 97.5. Row 7 has 94.9 without any detection of stalls, so it has a further cause, which is unknown. None of this was measured on real processes.

## Cause and options

Only cases with replicas had regressed. Turning off one mechanism at a time showed that the report of a stall was the cause ([K2210](bugs/bug-2210-long-calls-make-service-an-outlier.md)).
Without faulty services or without trials, the first two rows did not change at all. The columns below are rows 1, 3 and 13 above, on seeds 1 to 3.

| Design | 40 ms | 400 ms | Stalls, one worker |
|---|---|---|---|
| 0.6.0 | 99.5 | 99.6 | 91.9 |
| Before the fix | 95.3 | 97.1 | 94.8 |
| No detection of stalls | 99.5 | 99.6 | 93.8 |
| The stall timeout includes the longest recent call | 99.4 | 99.6 | 94.8 |
| A stall is reported 60 ms after its first decline | 99.7 | 97.2 | 93.0 |
| Declines, but no report | 99.7 | 99.8 | 94.6 |
| **Declines, and a report once a call is overtaken or the stall outlasts the timeout** | 99.7 | 99.8 | 94.3 |

A decline is cheap and ends with the stall, so it helps even if the calls are only long. The entry does the harm. A longer stall timeout also delays the declines, and had 96.4 against 96.9 in row 12.
Without any report, the calls that a hung service has acknowledged would stay there. With the timeout as the only bound they stayed for too long: `FailoverTest.CallsThatLeftAStalledReplicaReturnAfterItsRestart` failed,
which has no hedges and a timeout of 40 s. So the bound is also at most twice the longest recent call, or 600 ms if that is more.

## Cost elsewhere

These include the change of [K1952](bugs/bug-1952-spread-gathers-all-meet-slow-replica.md) and [K2211](bugs/bug-2211-shards-of-silent-replica-go-to-one-other.md). They are 3 s on 60 hosts, with seeds 11 to 13.
The first row has no choice of replicas, so it shows the noise.

| Workload | Before | After |
|---|---|---|
| `fanin` | 93.4 (91.2) | 92.9 (91.2) |
| `fanin --replicas 3` | 93.4 (91.7) | 93.4 (91.7) |
| `compute --replicas 3` | 93.8 (93.6) | 94.1 (93.5) |
| `compute --replicas 3 --replica-layout groups` | 94.2 (93.5) | 93.9 (93.4) |
| `compute-noisy --replicas 2` | 95.2 (95.1) | 95.4 (94.8) |
| `compute-skewed --replicas 3` | 98.0 (97.9) | 98.0 (97.9) |
| `compute-skewed --replicas 3 --slow-host-share 0.1 --slow-host-factor 5` | 91.3 (87.5) | 91.5 (88.1) |
| `stragglers --replicas 3` | 94.2 (94.1) | 94.9 (94.1) |
| `hot-senders --replicas 3` | 98.6 (97.2) | 97.9 (97.6) |
| `uniform --load 4 --replicas 3 --kill 5@1 9@2` | 97.7 (96.1) | 97.7 (96.2) |
| `varied-handlers --replicas 3 --load 0.2` | 95.4 (93.7) | 95.3 (93.4) |
| `queries --replicas 3 --stall-share 0.01 --handler-ms 2` | 99.7 (97.6) | 99.4 (96.7) |
