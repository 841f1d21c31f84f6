# Leads share their outliers

**Problem.** A lead calls a given host every few seconds, so what it learned in 0.6.0 was always stale. A service that deadlocked on one replica of three lost nearly every gather.

**Decision.** Hosts judge themselves where they can, leads report the rest, and the changes of one table spread by gossip. [The gather layer's README](../src/core/gather/README.md#outliers) has the rules.

## Options

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Who judges a slow handler? | Its host, from the rival's time in each cancellation, since it sees all calls | Three leads. If 1% of calls stall at random, three reports meet for most hosts |
| What travels? | Changes, 12 times from each host, and four entries in rotation | A bitmap, which has no ages. Collector hosts, which can be idle or dead |
| How does an entry not circulate? | Ages count from a conservative reading of the sender's clock | Ages alone, which a delayed datagram makes younger |
| What probes a dead host? | Pings in place of its turns | Calls, of which a dead zone would put more than one in every gather |

## What failed

All in the simulator. The campaign figures are the mean and the worst difference from 0.6.0, on seeds 31000 to 31059.

| Design | Campaign | A zone's fault that moves every 333 ms: slow; stuck |
|---|---|---|
| Every entry lasts 600 ms | | 78.8; 84.3 |
| The oldest outlier returns if most replicas of a shard are listed | -1.07, -25.7 | 98.2; 99.5 |
| Entries start at 60 ms; outliers stay in use up to 8 times the others' queue time; fewer acknowledgements | +0.25, -13.8 | 90.2; 98.1 |
| **The same with a factor of 1, and lifetimes that grow faster** | +0.08, -8.5 on fresh seeds | 98.8; 99.0 with seed 41 |

I had expected false reports to be harmless. At 80% to 100% load with one worker, 17 of them in a run cost 8 points. The factor on the queue time, which I took for the bound
on capacity, made no difference between 2 and 8. The short first lifetime did.

Counting the word of leads that were themselves outliers gave 91.6% when a zone's links were narrow, against 99.9%. Withholding demotions from every overdue shard seemed to cost `racks` 2 points, which is within its noise; now only outliers go without.

## Faults that move

Simulator, 45 hosts, gathers of 15 to 45 shards, seed 1. A zone's fault moves every 333 ms; faults of whole hosts have 12 further hosts as leads. Each row adds to the one before.

| Change | Slow | Stuck | Paused | Starved | 200 times slower CPU |
|---|---|---|---|---|---|
| With [trials](service-trials.md) | 98.9 | 99.0 | 99.5 | 99.0 | 70.0 |
| A late call moves to a much better replica, even if all three are listed | 99.9 | 99.9 | 98.8 | 99.1 | 71.2 |
| A silence lasts at most a quarter of the timeout | 99.8 | | 99.9 | 99.7 | 98.0 |
| **The same, but at least twice the usual delay** | | | 99.8 | 99.2 | 96.8 |

The late responses of a zone that resumed had raised the silence timeout beyond whole deadlines. Without its floor the bound took jitter for silence: seed 6083 of the performance campaign fell from 79.1 to 69.6, and has 77.1 with it.
The last column still misses. A simulated host pays for a whole batch in advance, so that fault outlasts its phase; with phases of 2 s it has 100.

A lead with 7 gathers a second had 98.5% on time and 19% more handler runs beside a zone with 30 ms of delay, since each entry expired before its next call. It now remembers a late Pong until one is timely: 100% and 1.5%.

## What a starved lead spends

On real processes that get 1 ms of every 20, a gather of 250 shards took 3.9 ms of CPU time, with 32 datagrams sent where 16 suffice, and 1.7 retries. Most of that time is the cold path of the replies.
In the simulator (402 hosts, 44 starved) such a host also answered 69 Pings a second from the leads that skipped it. Their probability now rises with the entry's age, which left 34.
Sending each update 6 times instead of 12 left 43, because the confirmation spread more slowly. `compare_probes.py` was not run again at full size.

## Constants

The weight by a gather's chance of success is deleted, and 13 other constants are merged or replaced by 1. They were removed together. Against the build before the trials, with seed 1: `compute` +0.5, `fanin` -0.1, `mixed` +0.2,
`heavy-tailed` -0.1, `varied-handlers` 0.0. Deleting the hedge budget's win share, and averaging the slowest response over 8 gathers, each failed a test and were undone.

With 16 of 2,000 simulated hosts 14 times slower and one replica (seed 61), 69.9% were on time before the trials, 69.2% with them, and 64.1% after the changes of these three sections, with twice as many gathers shed.
The cause is not found. Undoing the constants, the late Pongs, the repeated entries or a lead's new read time each changed under 1.2 points. The other commits of that period were not bisected. On 500 hosts three seeds show no loss.

## Result

[The matrix](../lab/benchmarks/slow_hosts/README.md) for a host, a rack and a zone that is killed, paused, stuck or slow. It was measured before a stalled replica counted toward the [limit on crashes](failover-limits.md).

| Run | Cells | Worst on time, % | Most handler runs for a call |
|---|---|---|---|
| Simulator, 198 hosts, 0.1 and 10 s, seeds 41 to 43 | 72 | 99.88 | 1.021 |
| 198 embedded processes on 32 CPUs: all scopes for 0.1 s, zones for 10 s, hosts and racks for 3 s; one run each | 24 | 99.08, except **97.7 for a paused rack**, which is undiagnosed | 1.018 |
| Simulator, a zone of 1,998 hosts killed or stuck for 0.1 s, at 10% load | 2 | 99.89 | 1.072 |

400 embedded processes on 32 CPUs with 300 gathers a second, of which some hosts lose most of their CPU time. These are three alternating runs, with seeds 41 to 43.

| Case | Bare UDP | 0.6.0 | Now | Misses of healthy leads, 0.6.0 and now |
|---|---|---|---|---|
| 20 hosts lose 95%; three replicas | 98.9, 99.7, 99.7 | 92.9, 94.1, 94.8 | 96.3, 97.8, 96.4 | 39, 32, 13; 6, 5, 5 |
| 8 hosts lose 85%; one replica | | 96.2, 96.9, 96.3 | 98.2, 98.9, 96.5 | 49, 39, 44; 23, 11, 44 |

Both miss their targets of 99.7% and 99.5%. In the first, nine tenths of the misses are gathers that a starved host leads. Such a lead needs about 4 ms of CPU time for a gather, with a flat profile, and gets 1 ms in every 20.
Only a cheaper data path can change that. A flow now takes 157 to 167 µs of CPU time in these runs, against 137 to 157; how much of that is gossip was not measured. An earlier version, with entries of 600 ms and without
the pacing of slow leads, had 97.3% to 98.7% in the first case with other seeds.
