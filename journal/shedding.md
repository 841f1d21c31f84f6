# Shedding by one controller, measured end to end

**Problem.** [0.4.0](shedding-by-queue.md) watched the socket, the disk, the path and the handlers, each with exemptions
against false alarms. It met most targets in the simulator. So the first step was `lab/benchmarks/overload`, on real
daemons, where 0.4.0 collapsed in most scenarios, and shed a service with 30 s timeouts for another's overload.

Unless stated, figures are from processes on one machine: goodput in percent of the capacity at 2 and at 10 times that
capacity, one run each, start of the overload included. The measured capacity of a starved CPU varies by a factor of two
between runs, so those rows are rough, and can exceed 100.

The first sections describe a controller on the *mean* delay, which was [replaced](#the-standing-delay). Their lessons still hold.

## The rules, in the order in which they were built

A and B ran for 3 s on 8 CPUs of a shared machine; C and D for 4 s on VMs of 6 CPUs, after other changes to the workers and ports.

- **A.** The detectors of 0.4.0.
- **B.** One proportional-integral controller on the end-to-end delay, with a target of 35% of the timeout. Expiries start it.
  The loop reads answers and shed requests without pacing; that change was not measured alone.
- **C.** B with a target of 12%, half the integral gain, and a first cut to the share that was recently on time.
- **D.** C, and the count of running queries lowers the threshold at once (the *backlog penalty*). A Ping tells busy hosts from dead ones.

| Scenario | A | B | C | D |
|---|---|---|---|---|
| path, gathers | 99, 67 | 99, 94 | 91, 93 | 97, 95 |
| path, stored | 86, 69 | 81, 59 | 85, 65 | 79, 57 |
| disk, stored | 9, 33 | 47, 5 | 32, 31 | 93, 55 |
| receiver-cpu, gathers | 170, 25 | 168, 163 | 153, 131 | 135, 187 |
| receiver-cpu, stored | 28, 0 | 36, 11 | 32, 21 | 52, 15 |
| sender-cpu, gathers | 41, 4 | 76, 41 | 100, 108 | 79, 94 |
| sender-cpu, stored | 5, 4 | 79, 4 | 47, 2 | 59, 2 |
| shared-cpu | 32, 86 | 22, 18 | 48, 41 | 53, 49 |
| every-cpu, gathers | 91, 0 | 84, 34 | 121, 73 | 44, 54 |
| every-cpu, stored | 7, 0 | 26, 0 | 11, 0 | 9, 0 |
| workers | 83, 80 | 91, 67 | 92, 87 | 96, 94 |
| job-thread | 4, 0 | 58, 3 | 90, 58 | 94, 59 |
| nested | 29, 5 | 64, 29 | 85, 68 | 91, 83 |

The release adds a target of 20%, a start before the first expiry, and the changes for leads with few queries below.
Its figures are in `docs/performance-one-machine.md`.

**A rate alone oscillates.** Under C the disk alternated between 40 queries with none on time and 7 with all on time, every
400 ms: a sample shows a queue only after it has passed through it, and a group commit doubles that delay. Halving the gains
gave 66, 41 for the disk and lost elsewhere (job-thread 76, 37). A target of 25% gave 32, 22. The number of running queries,
divided by the recent rate of on-time ones, is the same delay without the lag. It is a soft concurrency limit, applied to the
rank so that the same queries lose. It took the disk's admitted misses from 38% to 0.

**The start decides a short overload.** At 10 times, each timeout of hesitation queues nine timeouts of work, which a disk or a
job's thread performs although it has expired. That is all of job-thread's loss at 10 times.

## What a queueing model decided

A model of the real controller before four kinds of queue, searched by random hill climbing, found the gains of C. Its score,
mostly mean goodput plus half the recovery, rose from 0.99 to 1.23. I had expected a high target to help; every search went
to 9% to 14%, because a short queue is also a short feedback delay. A separate term that lowers the threshold while everything
expires, and returns at once, scored 1.316 against 1.324 without it, and was removed.

## Telling an overload from other misses

- **Expiries start the shedding, and a baseline is subtracted.** A constant delay of any size then sheds nothing. The handler's
  time is part of the baseline instead of being subtracted, so that a job's hidden queue gives a delay before it gives expiries.
- **Expiries count as delay only when over 70% expire.** If half of the queries miss for a slow handler, the others are fast, but in a
  queue they are slow too. With every expiry counted as a full timeout, such a service lost 34% to 56% of its queries to shedding; with a
  limit of 50%, 20%; now under 10% (simulator).
- **"Silent hosts are no samples" hid a collapse.** Once the lead expects handlers to take a whole timeout it stops retrying, and a
  shard drops its expired answers, so the busiest hosts were the silent ones. The samples stopped, the threshold ended, and goodput was 0
  (simulator). An expired gather now pings two silent hosts.
- **Demoted queries cannot be ignored.** At 10 times a path's rate a plan demotes nearly everything, and their first datagrams fill the
  path. A run of 8 demoted misses counts as one expiry; 3 for stored coflows and 2 for nested gathers. These three were not tuned.
- **A pause is no surge.** Requests that waited for a paused lead count towards the offered rate only by the time that they have left.

## A disk that starts overloaded

In the simulator, 1,000 stored coflows a second met a disk for 200, with no history. The disk's batches took about 10, 40 and 180 ms, so
almost no sample came before 1 s of work was queued, and none of the 1,000 coflows from 0.8 s on completed. Starting on a surge, before
any expiry, gave 27. A sample for a stalled set of running coflows gave 38, distrusting peaks below 8 queries 105, and the fast
gain whenever the queue is empty over 120. Without the stall sample that last version had exactly 120.

## Leads with few queries

At 1.5 gathers a second, a lead cannot run a controller. Each update is weighted by the time since the last one, so the state can travel:
whoever has a sample continues from the newest state that it has heard. In the simulator, with 200 such leads at 5 times, the first
version kept 43% of the capacity, and these changes took it to just over 70%. They were tuned on that one test.

- A lead followed the shared state for 1.5 s after a slow sample. A deep threshold left it no samples, so all leads stopped following at
  once. It now takes a fast sample to stop. Alone this gained nothing (41%).
- The first sample was the baseline, even if it had waited for 90% of its timeout. Capping it at 20% gave 68%.
- The baseline no longer rises while everything expires, and the threshold then falls four times as fast: 67%, and over 70% with a
  slower return from deep thresholds.

A lead with many queries may be the only bottleneck, so nobody follows it.

## Not built

A controller at each host, fed by reports from the leads, would hear only of bad samples, through the very queue that is overloaded.
A plain concurrency limit cannot be shared between leads, and lets siblings of a nested gather drop different roots. Neither was measured.

## Following other leads

A lead with few queries followed the shared threshold for 1.5 s after any query that had queued for a tenth of its timeout. On 250 VMs
nearly every lead had such queries, so we suspect that a few leads on slow machines made all of them shed. These are single runs of `uniform` at 3,000
gathers a second with 3 replicas, where the probe had 95%. The last column is the simulated test at 5 times the capacity, which needs over 700.

| A lead follows | Run | On time, % | Shed, % | `LeadsWithFewGathersShareOneController` |
|---|---|---|---|---|
| For 1.5 s after a delay | 60 s | 85.1 | 9.4 | Passes |
| For 1.5 s after an expiry | 15 s | 92.6 | 0.3 | 676 |
| The same, renewed by a delay | | | | 646 |
| **For 3 s after an expiry** | 15 s | 91.6 | 0.6 | Passes |

The 3 s were chosen on that test. With one replica the first rule had 50.0% and shed 29%, against the probe's 81.0%, and the last had 38.2% and shed 32%, against
89.4%. There the thresholds of single hosts probably do the shedding, and whether it helps is not known.

## The standing delay

The controller above had 35 constants, and did harm. On 400 campaign seeds it lost over 0.5 points to no shedding on 38, and over 3 on 12. Nearly all
of those had bursts, jitter or stolen CPU time, or an overload that a plan handled. It gained on CPUs, but kept only 20% of the capacity when all were slow.

A mean cannot tell a full queue from noise. The least recent delay can, as in CoDel: only a queue that is never empty raises it, and
shedding for such a queue cannot leave the bottleneck idle. The second idea is Little's law for one sample. If a query waited for q with
r others running, a new one will wait for q times the ratio of the present count to r. That needs no estimate of the capacity, so the peak
rates, the supported share and the three integral gains are gone. The same prediction starts the shedding in a surge.

Goodput in percent at 2, 5 and 10 times the capacity, in the simulator, seed 1:

| Bottleneck | The mean | The first version of this | A late version |
|---|---|---|---|
| Path, stored | 77, 83, 82 | 98, 88, 75 | 97, 96, 91 |
| Disk | 79, 70, 62 | 80, 86, 61 | 82, 85, 78 |
| Receiver's CPU, stored | 21, 19, 13 | 95, 102, 96 | 98, 95, 87 |
| Every CPU, gathers | 97, 50, 20 | 119, 121, 112 | 65, 76, 59 |
| Every CPU, stored | 23, 10, 10 | 55, 61, 67 | 65, 73, 55 |
| Campaign seeds that lose 0.5 points; 3 points | 38; 12 | 69; 49 | 35; 7 |

The late version precedes the decay of the demoted share, the predicted queueing in the integral term and the rule for gathers of one shard.
The first column also lacks the cheaper refusal of stored coflows, and the last includes more retries, which cost the slow CPUs. The first version was
best in overloads and worst elsewhere, and the rest of the work traded between the two. I had expected harm to be impossible by construction.

| Finding | Change | Its effect alone |
|---|---|---|
| A port's plan ends every gather just in time, which is a standing delay | Measure from a request to its first response | Seeds that lose 3 points: 49 to 8. A path at 10 times: 89 to 48 |
| At 10 times a path's rate, the victims' first datagrams fill it | A demoted share above a half counts as a delay | That path: 48 to 90 |
| A disk's batches grow, so a surge gives no sample for a timeout | A stall of stored coflows is a sample | Disk at 10 times: 31 to 75 |
| The fewer samples, the closer their minimum is to their mean. So under jitter, shedding raised its own signal, down to 1% admitted | The baseline is a low mean, not a minimum, starts high, and keeps rising slowly | Seed 5338: 39 to about 87, where no shedding has 96 |
| A lead that is no shard hears of a threshold only with its own replies, three timeouts late, and oscillated | The gains fall with that lag | Leads with few gathers: from 44% to over 70% |
| With an empty queue, the ratio multiplied zero and admitted a whole surge | While shedding, it multiplies the whole delay | The disk test: from 104 to over 120 |
| A busy lead's own queue made each host look late | Gathers of one shard give no host sample then | Seed 5137: 85 to 96. Applied to all gathers, it cost seed 6073 13 points |

These were tried and dropped:

- The delay of the slowest quarter of a gather's hosts, instead of the second slowest: 9 points less with every CPU slow, and no less harm.
- A rise of the standing delay that starts at 5% of the timeout and doubles: only 13 seeds lost 0.5 points, but a receiver's CPU lost 17 and every CPU 29.
- A dead band for bursts in the proportional term: 0.5 points less harm, and 6 points less goodput at a receiver's CPU.
- A Ping from a lead whose threshold is old: no gain on average.
- Not counting demoted gathers as running; counting the port's wait when a CPU limits it: no gain that exceeded the noise.

The constants come from three rounds of 48 to 97 random settings and a linear regression, on the simulated overloads with random seeds, 19 campaign seeds and the
unit tests. So `SheddingTest` and `CapacityTest` are tuning data, and no independent evidence. `start_expired_share` and `half_gain_lag` were chosen on them.

**What limits it.** Under jitter of a tenth of the timeout, or with a CPU at 90% to 110% of its capacity, a few slow queries in a row look the same as
the start of an overload. Every setting that reacted later did less harm there and lost more in overloads. A host's own measurement of its queue
would see hundreds of samples where a lead sees one; that was not built.
