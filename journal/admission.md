# What admission may take for an overload

**Problem.** On 2,000 hosts, 8% to 26% of the gathers were shed while the median machine was two thirds idle. [The controller](shedding.md) was
not at fault so much as its samples, which held four things that shedding cannot shorten: a wait for a grant, the delay of a few slow hosts,
a slow lead's own queue, and the expiry of a timeout that no handler could meet.

Unless stated, figures are from the simulator, with one trace or seed each. *The overloads* are ten rows of `lab/targets/simulate.py overload`
with seed 21, onset included, and seeds 9359, 9064, 21015, 21021 and 21042 of the performance campaign; *the score* is the mean of those 15 percentages.
Single rows are chaotic: a small change of any constant moves one by 15 points, and the score by 3. So the constants are tuning data, and only larger differences count.

## Waits that a plan chose

A sample now starts at the shard's due time, which includes the first grant. On `make_outlier_trace.py 0.2` the first version, which also had the median and the
estimator below, took 59.6% on time to 81.3%. That is what 0.6.0 has without any shedding.
A shard that was still held or ungranted at the deadline gives no sample.

## A minority of slow hosts

The lead's sample was its second slowest host. A gather of 250 shards meets two of 16 slow hosts among 2,000, so they started the threshold of every lead.

| The lead's sample | `every-cpu` at 2, 5 and 10 times | Gathers that avoid four slow hosts |
|---|---|---|
| The second slowest host (0.6.0) | 93, 89, 79 | 7 of 36 on time |
| The median host | 33, 57, 47 | Not run |
| **The second slowest, but at most the fastest plus 3 times the median's lead over it** | 85, 90, 69 | All |

I had expected the median to do. But near their capacity equal hosts have very unequal queues, so a median of 15% of the timeout leaves the
slowest of 20 hosts beyond it. The bound keeps that tail while the faster half has any queue, and ignores it while the faster half is idle. The
second row also had the estimator below, and the third had the new recovery and counts the onset, so they do not isolate the sample. With everything else equal, no bound at all scored 67.5 against 67.2.
A stored coflow is the lead's fault if most of its flows are absent; before, two were enough.

## A slow lead

A busy lead with a queue of its own finds every host late, and its frequent samples outweigh those of all other leads. It then got their gathers shed:
9 of 37 were on time in `SlowLeadDoesNotBlameTheHostsThatItCalls`.

| A host's sample | Score | That test |
|---|---|---|
| Its whole delay | 74.0 | Fails in 0.6.0 |
| Less the lead's standing queue | 67.2 | Not run |
| Less the smaller of that and the fastest host's queue | 68.7 | Fails: the standing delay lags, so the hosts' controllers start first |
| **None, if the lead has a queue and every host is late** | 68 to 72, by the constants | Passes |

The hosts' controllers did much of the work when every CPU was overloaded, because a gather must pass the lowest of 20. That is what rule 3 costs.

## Short timeouts

An expiry counted as a delay of the mean timeout (K868). It is now a lower bound: it can raise the standing delay to its own timeout, never lowers it, and is ignored below the baseline.
That does not help a lead whose gathers all expire, since it has no baseline. Shedding those is free, but it shared its threshold. So the state carries its
peak delay, and a threshold binds a gather only if that peak would be a queue for the gather's timeout and its lead's baseline.
Censoring costs about 3 points of the score, by a later start with mixed timeouts, and the peak nothing (66.8 without it, against 67.2).

Rejected without a run: one controller for each class of timeouts, which splits the few samples of a lead and ignores `weight` between classes; and a baseline that each shard reports.

## No reports to slow hosts

A lead reported each late call to its host, which collected the evidence. That gave a slow host 65% more datagrams than a fast one. Suspects now travel on the
datagrams that are sent anyway. A lead with few queries may send none for half a second, so it hands its update to the fastest host of the gather.
With fewer retries, such leads also heard less, and `LeadsWithFewGathersShareOneController` fell from over 700 gathers to 330 to 560. Over five seeds of that test:

| Gains of a lead with no running query | Gathers on time, of 1,000 |
|---|---|
| Proportional 3, and a lag of up to 6 timeouts | 592 to 792 |
| The same with a lag of up to 2 | 749 to 868 |
| Proportional 5 | 772 to 965 |
| Integral 0.8 instead of 0.5 | 812 to 938 |
| Gains that ignore the lag | 614 to 840 |

The defaults are 3, 2 and 0.65.

## What failed

- **A capacity estimate in place of the integral term.** A sample shows the threshold at which the queue would stay constant: the one under which its query started, corrected by the slope
  of the delay. That has no windup. In a queueing model with 27 overloads and 14 kinds of noise, each variant tuned by an evolution strategy, it scored 73.4, against
  70.0 for the integral term and 66.0 for 0.6.0. In the simulator it had 59.3 against 67.2, with the model's constants. The model's queue was first in, first out, and its samples were
  exact. A disk's batches and the tail of 20 hosts are neither. The code is `lab/experiments/capacity-estimate.patch`.
- **A proportional term relative to each query's own timeout,** which sheds the doomed first. It gained nothing (67.2 against 67.4), and `weight` then no longer decided alone.
- **A higher target,** for larger batches and for bursts: 30% took `every-cpu` from 86 and 72 to 46 and 38. A target of 10% gained about 3 points, but noise then holds the threshold down.
- **A sample for a stalled set of gathers,** as stored coflows have. In the model it gained up to 10 points at the onset of a surge, and lost up to 6 under pauses.

## Real processes

A lead that [paced its requests at the cost of its last saturation](recovery-budgets.md) gained 10 points among slow hosts in the simulator. On real processes,
`receiver-cpu` then kept 26% to 40% of its capacity at twice that rate and 9% to 38% at ten times, in three runs, against 83% to 87% and 60% to 76% in 0.6.0.
I blamed the pacing, since [slower pacing makes smaller batches](measured-capacity.md) and single runs without it had 70% to 88% at twice the rate. It is now `lab/experiments/pace-slow-lead.patch`.

That was at best half right. Three alternating runs without it had 17% to 43% at twice the rate, 42% to 71% at five times (25% to 41% with it) and 28% to 46% at ten.
So most of the loss against 0.6.0 has another cause (K1071); [the docs](../docs/performance-one-machine.md#overload) have every row. The likeliest is that a CPU-limited lead's backlog is a wait for a grant, and so no sample.
Counting a gather that expires with ungranted shards as a plan's victim gave 101% and 146% in one run with a low measured capacity, but would also count the shards of a dead host. It was not kept.

Without the pacing, at commit 5b8afdb2 and with seeds 61 to 63:

| Run | 0.6.0 | Now | Bare UDP | Target |
|---|---|---|---|---|
| Simulator, 16 of 2,000 hosts 14 times slower, one replica | 29, one other seed | 69.9, 73.4, 69.2 (80.9 with the pacing, on other seeds) | | 75 |
| The same with three replicas; without slow hosts | | 96.4, 96.4, 96.4; 97.2, 96.9, 97.1 | | Within 1 point |
| 400 processes, 20 slow, three replicas | 96.9, 93.9, 94.4 | 97.9, 97.2, 98.4 | 99.2, 98.8, 99.7 | 99.7 |
| 400 processes, 8 slow, one replica | 97.3, 96.1, 95.1 | 93.6, 97.3, 99.2 | 100 | 99.5 |

A flow took 140 to 166 µs of CPU time in the last two rows, against 121 to 143 in 0.6.0 and 56 to 66 for bare UDP. The next step is to fix K1071, and then to try the pacing again.

## What remains

K20 is open: bursts and noise still start the shedding, and once it has started, the few samples left make the lower envelope a mean. Seed 21015 then sheds
most gathers although none expires. Every setting that starts later loses as much in real overloads.
