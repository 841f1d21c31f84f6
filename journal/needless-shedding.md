# Shedding that raises no gather's chance, and a slow host's second round trip

**Problem.** On 2,000 hosts on noisy VMs, with one replica, 32% to 55% of the gathers were on time, against 67% to 76% over bare UDP; see [the runs](slow-hosts-on-machines.md#the-third-question).
Up to 39% were shed although no host was saturated, and much was lost without any shedding. These turned out to be two faults, and each needed its own model of a noisy VM.

Unless stated, figures are percent on time in the simulator, from one seed. All three models run `uniform` with `--rtt 4ms`, `jitter_us=1500` and `mtu=9000`.

| Model | Settings | What it reproduces |
|---|---|---|
| *Stalls* | 504 hosts at load 0.417; `max_steal_share=0.7`, `hosts_per_vm=8`, and a `steal_period_us` of 20,000 to 60,000 | The shedding |
| *Wake-ups* | The same hosts; `max_wake_up_delay_us=45000`, `hosts_per_vm=4`, `datagram_cpu_us=40` | The loss without shedding |
| *Slow CPUs* | 4 of 500 hosts 14 times slower; `max_steal_share=0.4` | A slow lead that blocks its own socket |

## Why leads shed for hosts that had no queue

The controller follows the least recent delay, so a stall should not start it. But the leads passed on only the state of a *suspect*, and dropped a state that a fast sample had cleared.
Among 2,000 leads, some chain of slow samples always survived. And a state with a threshold won against any state without one, so a threshold never ended while one lead still had it.

| Change | Stalls of 35 and 60 ms: on time, shed | Cost |
|---|---|---|
| Before | 36.1, 14.1 and 12.6, 36.1 | |
| Shedding off | 41.4 and 22.4 | |
| **No evidence is passed on, the end of a threshold is, and a host starts its own** | 41.4, 0 and 22.4, 0 | See below |

That was the easy part. The rest of the work kept real overloads in hand. *The fleet* is 256 hosts with stalls of 25 ms and 150 µs a datagram, whose load rises for 3 s; its figures are gathers on time in 7 s.

| Attempt | Result |
|---|---|
| The host adds each of its calls to its controller | `every-cpu` fell from 96, 121 and 101 to 33, 97 and 27, and `sender-cpu` at 10 times from 88 to 49. A host does not see the victims of plans, so its samples were too good |
| The host only starts its threshold, when its calls keep expiring | Those rows recovered. But the fleet at 5 times had 1,078 against 1,467 before: a gather waits for its slowest host, so nearly all missed while under a tenth of any host's calls expired |
| It also starts when its loop is behind and its mean delay is 30% of the timeout | 1,355. But at twice the load the fleet had 1,243, against 1,536 without shedding, because the leads' noisy samples held the thresholds down |
| **It starts only if its loop works over 80% of the time, and raises the threshold itself while it does not** | 1,527 and 1,333. A wait for a core after a sleep is no work, since less load would not shorten it |
| No controller that all leads share | The fleet with three replicas at 10 times had 1,062 against 1,365, and `LeadsWithFewGathersShareOneController` 478 of 1,000 |
| **The shared controller and the hosts' get no part of a delay that passed at the lead** | The fleet with one replica at 10 times rose from 612 to 1,063, together with the rule that leads add no samples while the host raises its threshold. A saturated lead no longer sheds the others' gathers |
| Only hosts start their thresholds, and no busy lead | `every-cpu` had 10, 31 and 77. Its hosts' thresholds stand in for a lead's, whose samples leave out the waits that its plan chose |
| Each miss of a saturated lead counts as its plan's victim | 7, 69 and 71 there |
| No shared evidence for stored coflows either | Stored `sender-cpu` at 10 times fell from 41 to 0, and on 2,000 daemons no stored coflow was shed while 99% missed. No host judges their delay, so their leads share it as before |
| A threshold ends 0.5 above the ranks, as before | Now that an end spreads, an oscillation could end one in an overload. The worst of eight seeds of `NewLeadsShedAtAQueueThatAnotherServiceHasLeft` had 939 of 2,000; **with 1.0 it had 1,309** |

On the machines, the first of these builds shed 0% to 12% with one replica, on a cluster where bare UDP had only 59% to 69%. But with `search` and three replicas it shed 39% of the gathers.
The likely cause is that a shard counted as blocked if one replica had a threshold and the others were outliers, as 30% of the hosts were. An outlier now blocks a shard only if it does not answer, or is later than the timeout.

**The cost.** At 10 times the load, the fleet needs 1 to 1.5 s to start shedding. The old code seemed quicker only because it was always shedding.

## The second round trip

With almost no shedding, the machines still had 14% to 32% on time. A log of each missed gather showed that 62% to 70% of those with few absent shards had the announcement of a reply, but not its bytes.
The worst hosts read a request about 100 ms late. Its grant had then [expired](grant-expiry.md), so they announced the reply, and waited as long again for the next grant.

The model of stalls hid that, because a host that has just resumed runs for a whole period. On those VMs each wake-up of a halted vCPU waits anew.

| Lifetime of a reply's grant | Stalls of 35 ms | Wake-ups |
|---|---|---|
| 90 ms | 40.8 | 25.5 |
| **180 ms** | 42.7 with 190 ms | 40.8 |
| 180 ms, and a reply window so large that no reply needs a second grant | | 44.9 |
| A Monte Carlo model of bare UDP, without CPU time | 33 | 49.6 |

P3 allows 200 ms. The lifetime was 90 ms because the caller's library can demote a gather 100 ms before its deadline, without telling the lead. So the grant now lasts 180 ms, but at most until 90 ms after the deadline, and the worst split is still 190 ms.
The margin for drifting clocks after a demotion by the lead falls from 110 ms to 20. Relays and renewals keep 90 ms.

## A slow lead that blocks its socket

In `compare_probes.py`, most misses came in runs of 300 ms, in which one starved host read the replies to its own gather of several megabytes while the calls of all other leads waited behind them.
Reading requests first would cost nothing, but needs a second socket or a reordering queue. Instead `SocketPacer` limits such a host's bursts to 4 ms of its measured time.

| Pacing | Slow CPUs | Stalls of 20 ms | Wake-ups | 200 processes, 4 starved; two seeds |
|---|---|---|---|---|
| None | 54.8 | 62.7 | 41.5 | 97.6, 99.7 |
| Every host that reads requests late | 76.7 | 57.2 | | 99.3, 99.8 |
| The same with bursts of 10 to 12 ms | 69.7 | 59.3 | | 98.5, 99.5 |
| The same with bursts of twice the timers' lateness | 74.5 | 59.3 | 38.9 | |
| **Only while few hosts are late, with bursts of at least the timers' lateness** | 70.8 | 63.5 | 41.1 | |

Pacing costs the slow lead second grants and wake-ups. That pays only if the other gathers would otherwise wait for this host alone. The last row had a limit of 7.5% of the hosts; the default is 10%.

With all changes, 16 slow hosts among 2,000 leave 83.1, 81.9 and 79.6 on time with one replica (seeds 71 to 73), against 60 to 63 on earlier seeds and a target of 75. The earlier fall from 70 was not bisected.

## Smaller findings

- **Most proven losses were none.** A retry that overtook a slow relay counted as a lost request, and refilled the retry budget. It no longer does while most shards respond, which took the proofs from 0.35% of the flows to 0.16%.
  Without that condition there were none, but a lead recovered from a partition 150 ms later. Most retries go around a slow relay to fast hosts, and without relays the share on time rose by only a point.
- **Less gossip gained nothing that could be measured.** Sending each update of the outlier table 5 times instead of 12 cost 0.5 points with three replicas. On the machines one run had 31.6 against 26.6, which is within their noise.
- **`shared-cpu` is not limited by the cost of a shed gather.** Its shards were saturated throughout, and a gather cost them 650 µs in the overload against 390 with three callers.

## One lead shed the queries of all

With `search` through 2,000 daemons on noisy machines, 7% to 15% of the gathers were shed, and none with `uniform`. We blamed the stored coflows, which only `search` has. That was wrong.
The simulator shed nothing either, until 80% of each socket's delay was hidden from its node, as the machines' tunnels hide it. A log of each shed query's threshold then showed the same two causes there and on the machines.

1. **The skew.** No lead of `uniform` has the four slow samples within 600 ms that start a controller. The busiest leads of `search` do, and one on a slow machine started the shared threshold.
   Three such starts shed 910 gathers of other leads in one run. A false start lasts for seconds, because shedding starts at a queueing of 50% and ends below 7.5%, which is within the noise.
2. **States that grew younger,** which is [K2045](bugs/bug-2045-threshold-circulates-after-expiry.md). The stored coflows were shed by the thresholds of a few slow hosts, whose first, deepest states kept coming back.

Passing on evidence had failed before, because only slow samples were passed on. Now the shared controller circulates without a threshold from the first lead's evidence on, and every other lead adds its samples, fast or slow.
The newest state wins, so the surviving chain of samples is a random one. The frames are unchanged.

| 504 simulated hosts, `search`, three replicas, stalls and slow wake-ups, seed 1 | Gathers on time | Shed | Stored coflows shed |
|---|---|---|---|
| Before | 71.8 | 6.5 | 8.2 |
| Shedding off | 73.6 | 0 | 0 |
| No shared controller | 74.7 | 1.2 | 1.1 |
| **Other leads must confirm the evidence** | 73.5 | 0.7 | 0.6 |

What is still shed are the slow leads' own queries. The first cache of the states that a host has heard was direct-mapped. In 3 of 12 seeds two states evicted each other and circulated for ever, so it is now an exact set.

**The first version lost a quarter of the goodput in a moderate overload,** which no test showed. The busy leads' early starts had been what started the shedding there, because the other leads' plans turn most expiries into demotions.
These are 160 simulated hosts with `search`, three replicas and 150 µs a datagram; means of seeds 1 to 3 over 6 s. *Noisy* is the fleet above, in percent of the gathers shed.

| The shared threshold starts | On time at 3 times the rate | At 5 times | Noisy |
|---|---|---|---|
| With any lead's own | 66.0 | 48.9 | 6.5 |
| When other leads' expiries confirm a lead's own start | 61.4 | 36.6 | 1.1 |
| The same, from a lead's first expiry in a long queue | 64.3 | 45.1 | 1.2 |
| **And a queueing of 50% confirms it without expiries** | 65.6 | 51.5 | 1.2 |
| The same with 30% | 68.6 | 51.3 | 13.6 |

On machines, the first version shed 5.3% of the gathers of 800 daemons on a noisy cluster, and 0.1% once the stored coflows had become cheaper. Its goodput held at five times the rate.

### `every-cpu`

A trace shows the shared threshold swinging by a factor of e to either side, with a period of 0.3 to 0.5 s. It holds a delay of 30 ms, while the closed loop reaches the capacity with larger batches. The first 0.5 s of a surge are lost.
These are means of the goodput on processes, with six clusters at a time on one machine. Single runs differ by 15 points, and the two groups ran on different machines.

| Build | Runs | 2, 5 and 10 times the capacity |
|---|---|---|
| 0.6.0 | 12 | 62, 50, 39 |
| The rules of 0.7.0 | 6 | 63, 51, 38 |
| The first version | 6 | 59, 45, 33 |
| The first version, with the later changes to the gathers' path | 9 | 79, 64, 48 |
| With the earlier evidence, a smoothed baseline and no count penalty for a host's new threshold | 9 | 81, 62, 47 |
| Also an offset of 0.07 in the integral term's logarithm | 9 | 83, 69, 55; but two runs had only 60% on time 1 s after the overload |

Half the integral gain, half the proportional gain and the whole target for the transport gained nothing beyond the noise, or also recovered late. The oscillation remains.

## What remains of K20

Seed 21015 of the performance campaign has 15% on time, against 41% without shedding. A busy lead follows its mean delay while it sheds, but its baseline falls to a low percentile, so noise looks like a queue.

| The baseline falls | Seed 21015 | Cost |
|---|---|---|
| As slowly as it rises, always | 37.2 | `every-cpu` has 74, 57 and 49, and `disk` 39 at 10 times |
| The same only while shedding | 36.5 | `LeadsWithFewGathersShareOneController` misses its limit on half of the seeds |
| The same only for a busy lead | 32.4 | The baselines of two users drift apart, and one gets 284 gathers against 1,223 |

None was kept. The last is `lab/experiments/slow-baseline-fall.patch`.

Of the campaign's seeds 9000 to 9250 and 9300 to 9400, 22 shed. In seed 9025 one burst starts a concurrency limit, which then sheds half of the gathers for 8 s although none expires: the mean delay is 18 ms, and the baseline has sunk to 9.

| Change | Seed 9025; 95.7 without shedding | Seed 9369; 83.0 | Cost |
|---|---|---|---|
| None | 48.6 | 79.1 | |
| A target that rises to 25% with the running count | 87.0 | | Users' shares: two tests fail |
| The baseline's samples are half the mean delay | 85.6 | 79.1 | The baselines of two users drift apart, in 5 of 10 seeds against 2 |
| **The same, only for a lead's queue in the transport** | 86.1 | 79.1 | |
| No count penalty until a lead has updated a host's new threshold | | 79.9 | With the smoothing for hosts too, `sender-cpu` on processes fell from 87 to 69 |
| That, and a sample after a long interval replaces the mean | | 81.5 | More admitted misses at overloaded workers |

With all of this section's changes, the 22 seeds have 60.5% on time, against 58.1% before and 58.7% without shedding. Seed 21015 fell from 27 to 12, against 41 without shedding, and seed 9206 from 67 to 57.
