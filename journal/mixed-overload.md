# An overload of gathers and stored coflows together

**Problem.** With `search` through 2,000 daemons, 2,400 gathers a second were on time at the normal rate, 2,300 at twice that rate and 110 at five times.
At five times no stored coflow was shed, and three quarters of the gathers were; see [the runs](search-on-machines.md#the-third-question).
The stored coflows are a tenth of the coflows, but a quarter of the flows and nearly half of the CPU time. On a noisy cluster they got 40% of the gathers shed even at the normal rate.

*Processes* are 128 daemons on 8 CPUs of a busy machine, with three replicas and their data in tmpfs. Their capacity changes by up to half between runs.
*The simulator* has 100 or 160 hosts, 240 or 150 µs of CPU time a datagram, and a round trip of 2 ms. Figures are gathers on time a second, after the first 2 or 3 s, from seed 1 unless stated.

## What a trace of the leads showed

Processes reproduced the collapse: 143 at the normal rate and 7 at five times, with no stored coflow shed. A log of each query's thresholds and of each sample showed five causes.

1. **The stored coflows' controller never started.** A start needs four slow samples within 600 ms of each other at one lead, and a lead has under one stored coflow a second.
   Half of those were demoted and gave no sample, and others waited for a receiver's report, which the overload delayed by up to 1.5 s.
2. **Only 40% to 60% of the leads followed the gathers' shared threshold.** A victim of the lead's own plan counted as a gather whose hosts had taken no time, and so did one that expired after a short timeout.
   Either made its lead stop following, and the first also took the shared standing delay to zero. That fits the machines, where the shed share stopped rising at about 80%.
3. **A lead with a saturated CPU demotes most of its gathers,** and those gave no sample. In the simulator that left one in ten, and no shared threshold started in 4 s.
4. **A client got thresholds only after its first stored coflow.** On 2,000 hosts, that exempted up to a third of the stored coflows of a run at twice the rate.
5. **A lead that had had no query yet did not follow.**

I had first planned a controller on each host's socket delay, since it has thousands of samples a second whatever is shed. The machines' records ruled that out. At twice the rate the median job thread
ran 0.4 ms late, while a datagram between two jobs took 10 ms. So most of the queue was in the machines' tunnels, which only an end-to-end sample sees.

## The design

Gathers already measure every host, ten times as often as stored coflows do. So each sample now says how much of its delay passed in the *transport*: the sockets, the event loops and the network.
If that is over a quarter of a controller's queue, its threshold binds the user's stored coflows too, at three times the cost for each flow. A host's threshold binds those that involve that host.
A lead's threshold binds those that involve one of 64 hosts of its last slow gather, so a coflow among other hosts is not shed. A slow handler gets no stored coflow shed.

| Change, each added to those above it | Simulator, 160 hosts at 5 times | Processes at 1, 2 and 5 times |
|---|---|---|
| Before | 85 | 143, 50, 7 |
| The binding, and the fixes of causes 2 to 5 | 452 | 156, 195, 203 |
| Half the target for a queue in the transport, and short timeouts are shed first | 755 | |
| A baseline for a controller that started on expiries | | 161, 246, 324 |

The first two changes were not measured apart. These variants had 100 hosts, where 190 are on time at the normal rate, and ran for 12 to 20 s. *Noisy* is 200 hosts at the normal rate, with slow wake-ups and stolen time.
It had 403 before any change.

| Target of a queue in the transport | Short timeouts first | Other change | 5 times | Noisy |
|---|---|---|---|---|
| 15% | Yes | | 180, and falling | 391 |
| 7.5% | No | | 249 | |
| 7.5% | Yes | | 303 | 303 |
| 4.5% | Yes | | 194 | |
| **7.5%** | **Yes** | **The first delay is the baseline, up to 15% or 30% of the timeout; the default is 20%** | 300; 267 | 415 with 30% |
| 7.5% | Yes | Also, the baseline absorbs only what exceeds the target | 264, and falling | 404 |
| 15% | Yes | That, and the standing delay is a mean of five samples | 278 | 403 |

With the usual target, the baseline absorbed the kept queue within seconds, because a sample of 100 hosts has little noise and never touches the floor. With the lower one, a baseline of zero made the noisy fleet shed
a third of its gathers for 4 s. A baseline that cannot absorb the kept queue only ever falls, to the least sample so far, and then too much is shed.

## Two costs that showed later

- **Seed 21015 of the performance campaign (K20) fell from 18% on time to 4%,** because half of its target is 3 ms, which is less than its jitter. With a least target of 10 ms it has 32%, against 38% without shedding.
- **The thresholds of noisy hosts no longer ended.** `ThresholdsEndAfterAnOverloadOfNoisyHosts` passed, but still shed gathers with 6 of 16 other seeds. Without the lower target and the larger headroom for hosts it was 4,
  without the term for short timeouts 5, and without all three none. So only the thresholds of leads have them.

## On 2,000 hosts

One run each on 250 VMs, before those two changes. The figures are for the time after the first 3 s.

| Rate | Gathers on time a second | Gathers shed, % | Stored coflows shed, % |
|---|---|---|---|
| Normal | 2,350 | 3 | 13 |
| Twice | 3,330 | 22 | 58 |
| Five times | 3,390 | 62 | 85 |

At five times, the goodput was 4,380 in the third and fourth seconds, and 2,200 to 3,600 later. The fastest tenth of the gathers meanwhile went from 40 ms to about 80. The likely cause is that the baseline still absorbs part of the kept queue.

## What failed

These had 100 simulated hosts at five times, where the build without them had 237. One run's figure moves by about 40 with any small change.

| Attempt | Simulator | `every-cpu` on processes at 5 and 10 times, % of the capacity in two runs |
|---|---|---|
| None | 237 | 49, 33; 63, 43 |
| The baseline follows the mean of eight samples, so that noise is no queue | 262, and 11% on seed 21015 | |
| That, and the standing delay is a mean of four samples | 149 to 230 | |
| The threshold rises at under half the speed | 267 | 61, 34; 48, 8, and slow to recover |
| Half the integral gain | 276 | 45, 37; 36, 37 |

`every-cpu` oscillates with a period of 0.5 s. A sample comes only when its gather ends, 100 to 150 ms after the threshold that admitted it, and by then the threshold admits three times too many. A lower gain makes the
cycle longer, and no shallower. The first 0.6 s of a surge are lost too, which is 15% of a run. Both need a sample from a gather's first responses, which was not built.
