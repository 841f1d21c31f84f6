# Scheduling the shards' workers

## Problem

At 375 calls a second, four workers saturate at 11 ms a call while the link is under 1% busy. 0.4.0 kept a FIFO queue
in each client and shed at random on its delay. On `compute`, at a utilization of 1.05, it had 59% on time where plain FIFO has 73%.

Two things decide the result: all hosts must sacrifice the same gathers, and those must be the expensive ones. The
second is the hard part, because nobody knows a query's cost until it has run somewhere.

## Method

The rules were first compared in a queueing model without a network,
[worker-model.patch](../lab/experiments/worker-model.patch), on every fourth host of the reference traces (seed 1, one run
each). Its figures are percent on time for `compute` at loads 0.7, 1, 1.3 and 2, `compute-noisy` and `compute-skewed`. The
winner was then built in the node, and corrected with the simulator's performance campaign.

## Learning the cost

| Design (model, all hosts, 6 samples) | 0.7 | 1 | 1.3 | Noisy | Skewed | Messages a call |
|---|---|---|---|---|---|---|
| Hold the requests until the sample has answered | 99.0 | 91.7 | 83.9 | 95.3 | 90.6 | 2.0 |
| Send all requests, and the cost afterwards; calls without a cost run last | 99.5 | 94.1 | 86.3 | 96.7 | 92.0 | 3.1 |
| **The same, but calls without a cost keep their position** | 99.7 | 95.1 | 87.2 | 97.2 | 92.6 | 3.1 |

The design proposed to hold the requests. Holding spends the slack of exactly those gathers that have little, and the round
trip counts twice. With an 8 ms round trip, at loads 1, 1.3 and 2, holding had 89.2, 71.1 and 40.4, and the update had 90.6,
80.6 and 58.8. The update costs a datagram for each call, but only while calls wait, and then a call costs a thousand
times as much worker time. It also leaves the pacing of requests alone.

| Change (model, every fourth host) | 1 | 1.3 | 2 |
|---|---|---|---|
| 6 samples of about 62 calls | 96.1 to 96.4 | 86.6 | 67.7 |
| 3 samples | 96.9 | 88.8 | 75.1 |
| 1 sample | 97.5 | 90.2 | 78.3 |
| No priority for any call; the first replies give the cost | 97.0 | 82.3 | 61.0 |
| A hint with an error of 0.4, and no sample | 97.6 | 90.0 | 78.1 |
| That hint, refined by 6 samples | 95.8 | 88.9 | 75.9 |

We expected a larger sample to be better. It is worse: the sample of every victim runs, ahead of everything, and victims are the
expensive gathers. So the sample is one call in 32, at most 4, and a gather with a hint has none.

An expensive sample answers late, which is when the cost matters most. The first version had the lead guess three times the wait
after a tenth of the timeout. In the model with 4 workers that was as good as a report from the sample's host (97.3 against
97.2), so we built the timer. With one worker it failed: a cheap sample that waits behind another gather's 30 ms call looks
expensive. In a test with 2 ms and 30 ms gathers at 160% load, the timer completed 261 of 360 cheap gathers, and
`HandlerOverrunFrame` 333. The report also removed the lead's timer and its dependence on the round trip.

Hosts convert whatever they are told by one regression of log time on log signal, for each kind of signal. That one mechanism
covers a biased hint, the bias of the first replies, a slow host, and a signal that predicts nothing. A call without a cost uses
its timeout as the signal, because callers tend to give expensive queries more time. The mean comes from the ratio of observed
to predicted time, not from the log-normal formula, which is far off for bimodal costs.

## The order and the pass

| Change by itself (model) | 1 | 1.3 | Kept |
|---|---|---|---|
| Order by latest start, as in TailGuard, instead of by deadline | -1.8 | -5.2 | No. Expensive calls then start before the pass can reject them |
| Allow for a handler 2.5 deviations slow instead of 1 | -2.5 | -2.1 | No; 1.2 is used |
| Leave 10% of each timeout unplanned | -0.8 | -1.5 | No |
| Do not evict for a call that only running handlers delay | +0.8 | +1.0 | Yes |
| Demoted calls may use 25%, 75% or 100% of the workers, instead of 50% | -0.3, +0.4, +0.2 | 0 | 75% |
| The lead refuses a demotion if little of the gather remains | about 0 | +0.4, but -1.0 on skewed | No |
| Hosts reject new gathers above twice the size of their recent victims | -1.5 | +0.5 | No |

The workers are planned as one resource, so the ports' `RunMooreHodgson` serves unchanged. Only the capacity differs: up to a
call's latest start, each worker contributes the time for which it is expected to be free. One hung handler therefore removes one
worker, and does not look like unbounded work.

A wrong guess: we first never rejected the head of the queue. A test showed that a call behind a 200 ms handler then waited until
its deadline, although another replica was idle. It is now rejected once it cannot finish after the first worker becomes free.

The rule that a call which cannot finish does not start has a trap. If the prediction is too high, no call runs, so nothing
corrects it. A call that finds a free worker therefore always starts, and no estimate needs to expire.

## Constants

Each constant was varied by itself on 24 to 40 worker-bound seeds of the performance campaign that have one replica (simulator).

| Change | Mean, in points | Worst and best seed | Chosen |
|---|---|---|---|
| A sample from 4 or 16 shards, instead of 8 | -0.3, +0.3 | -3.3, +3.2 | 16; 32 is equal |
| Remaining work as the power 1 or 0 of the time left, instead of 0.25 | -0.4, +0.1 | -3.7, +2.4 | 0.05, which only breaks ties |
| A handler 2.2 or 1 deviations slow, instead of 1.5 | -0.65, +0.2 | -10.4, +6.3 | 1.2 |
| A late handler needs 1 or 0.05 times its age again, instead of 0.25 | -2.4, +0.6 | -14.8, +12.5 | 0.1 |
| A call may wait for 50% or 85% of its slack, instead of 70% | -0.3, +0.2 | -3.2, +1.3 | 70% |
| Spare calls use 50% of the workers | -0.05 | -0.6, +0.1 | 75% |

Every form of caution lost. We concluded that a demotion is certain harm, and a tight plan is only a risk.

## The collapse on separate machines

That last sentence was wrong on VMs. The design so far met every simulated target, and had 15% to 26% on time at load 1 on 56 machines,
far below 0.4.0. Nine tenths of the calls ran. A full queue ends each call just in time, the slowest of 250 replies then takes tens of
milliseconds, and so nearly every gather is just late. The campaign's jitter of at most 1 ms had hidden that.

| Simulator, `compute` at load 1, `--rtt 4ms --set jitter_us=5000`, one run each | On time, % |
|---|---|
| With 32 workers, which shows what that network allows | 85.2 |
| No allowance for the reply | 20.7 |
| An allowance of 1, 1.5 or 2.5 times the mean of each gather's slowest delay | 64.4, 64.7, 52.9 |
| 1.5 times, and the cost sent for every gather instead of only after an overrun | 64.8 |
| 1.5 times, and gathers above twice the queue's mean must fit with 3 more delays to spare | 69.0 |
| 0.7 times, and gathers above 3 times the mean, with 7 delays | 73.2 |
| The same above 1.3 times the mean | 44.1 |

A log of the demotions showed why the allowance was not enough. Most victims were cheap gathers, of which 72% to 93% had been answered: one
lagging host had no expensive gather in the prefix that did not fit. The early pass over large gathers keeps the queue shorter. It is the
"price" that the model had rejected, and it gains 0.3 points on the campaign too. Its threshold must be high, because each victim lowers the mean.

Sending the cost only after an overrun cost 0.9 points at load 1 without noise, and cut the datagrams for each flow from 4.3 to 3.6.

On VMs of 6 instead of 4 vCPUs these changes gave 85.9% at load 1 in their first run, and 63% to 87% in later ones. We did not separate the effect of
the larger VMs, although gRPC rose from 2% to 35% on them. The runs vary more than any further constant that we tried.

## The allowance rejected calls that would have been on time

A trace of every call on 56 VMs of 4 vCPUs, at load 1, showed where the remaining misses were. The network's part of a response took
8 ms at the median and 32 ms at the 99th percentile, and a gather's slowest one took 27 ms. Of 902 misses, 806 followed a sender's
proposal, and under 100 were late replies. So the plan gave up too much, and not too little.

The allowance is for the slowest of 250 replies, but it was applied to each call. A call that missed it was rejected, which fails its gather for
certain, although that one call would nearly always have met a typical delay. The allowance should shorten the queue through large
victims, and seldom decide about a small call.

The simulator has the traced delays with `--rtt 3ms --port-buffer 1MiB --handler-ms 0.5` and `--set` of `mtu=9000`, `jitter_us=1300` and
`max_steal_share=0.3`. That network alone allows 98.2%, and those workers alone 94.5%. These are single runs of the tuning seed. The last column is the mean change on the
campaign's worker-bound seeds among 6001 to 6400.

| Change | No hints | Hints | Campaign |
|---|---|---|---|
| None | 81.5 | 87.2 | |
| The allowance takes at most 0.3 of the spare time, instead of 0.6 | 87.8 | 89.7 | +0.02 |
| A call may wait 0.9 of its spare time, instead of 0.7 | 85.1 | 88.1 | |
| Large gathers keep 0.6 of their time, instead of 0.35 | 83.9 | 87.5 | |
| Demoted calls may use a quarter of the workers, instead of three quarters | 82.5 | 87.0 | |
| Grants never expire | 82.3 | | |
| 0.2 for the allowance, and a call may wait all of its spare time | 89.1 | 90.1 | -0.30, with 0.3 |
| **0.3, 0.85 and 0.55** | Not run alone; 89.2 after later changes | Not run | +0.03 |

I had planned to hold a contended gather's requests at its lead until its sample had returned. Hints bound the gain of that, and it is now one point,
before the cost of the extra round trip. On the VMs, stricter rules were worse too: 61% with an allowance of 3 delays, and 65% with early
rejection from 1.5 times the mean, against 70% and 77% unchanged.

## Noisy hosts, second round

The figures of this section are single simulator runs of `compute` on 224 hosts for 4 s, with shedding off. *Jitter* is `--rtt 4ms --set jitter_us=5000`, and *steal* is
`--rtt 4ms --set jitter_us=1500 --set max_steal_share=0.6 --set steal_period_us=12000` with 3 replicas. Both are harsher than the traced VMs. Each row removes one change from the
new design, which was built after reading the outcome of every gather in such runs.

| Without | Traced delays, load 1 | Jitter, load 1 | Steal, load 1 |
|---|---|---|---|
| Nothing | 89.2 | 78.1 | 50.2 |
| The renewal of grants | 88.8 | 76.6 | 45.9 |
| Less weight for gathers that are too short for the network | 88.6 | 74.5 | 45.2 |
| Delivering ahead for 2 delays of an answer; 3 are used, and 4 gave 52.9 | 89.1 | 78.1 | 41.7 |
| The early pass over large gathers | 86.5 | 70.5 | 42.9 |

**Misses after admission.** We had expected these to be calls that a full queue had delayed. In fact every reply had been announced, and one had no bytes: its call had waited for longer than its
grant lasts, so the slowest host needed another round trip. Two changes followed. The lead renews the grants once, so that they last until the deadline; renewing them all the
time gained 0.1 points more, and would be periodic. And it admits a gather only with three of the slowest responses' time left. On 112 hosts with steal, 84 admitted gathers had missed, and then 2.
On 22 campaign seeds with such misses, the stricter admission changed the on-time share by 0.00 points: admission protects little, so it can be late.

**Hopeless gathers.** With jitter, no gather with a timeout under 50 ms is ever on time, but those are a twelfth of the gathers, and run first. A victim's rank now divides its work by the weight that it
can be expected to gain. They still run while nothing else needs the workers.

**A stalling node** idled its workers, because it delivered at most 2 ms of calls ahead. The hosts with the most stolen time so lost much of their capacity.

Two ideas failed. Exempting a large gather from its own early deadline changed nothing (-0.3). Nor did it help to keep back proposals that could not reach the lead in time (-0.1 on 12 campaign seeds).

## Nested gathers

A nested gather's demotion used to reach its root only as an error at the deadline. Its siblings ran until then, and each chose other victims. The node knows which call a gather is nested in, so no API had to change:
it proposes the demotion to the parent's lead, and demotes the gathers below a demoted call. The root does not move that call, since another aggregator would ask the same shards.

| Campaign, the 15 worker-bound seeds with nesting among 5001 to 5240, shedding off | Mean percent on time | Largest loss |
|---|---|---|
| **Up, down, and victims ranked by the calls of the whole tree** | 77.0 | |
| Without that rank | 76.7 | 2.2 |
| Only the workers' demotions go up, not the ports' | 77.0 | 0.1 |
| Nothing goes up | 71.9 | 23.0 |
| None of the three | 71.7 | 23.0 |

## What each mechanism gains

Each row removes one mechanism, on the 94 worker-bound campaign seeds among 5001 to 5240 that run fastest, with shedding off. Another random stream changes the mean by 0.05 and single seeds by about 1 point, and the
chaotic seed 5197 by 6.

| Without | Mean, points | Worst seed | Verdict |
|---|---|---|---|
| Any use of a gather's cost | -0.80 | -12.1 | Kept |
| Reports of overruns | -0.45 | -10.3 | Kept |
| The allowance for the reply | -0.33 | -14.3 | Kept |
| The learned slope of the regression | -0.15 | -6.7 | Kept |
| The early pass over large gathers | -0.13 | -6.1 | Kept |
| The allowance for a slow run of the handler | -0.08 | -4.9 | Kept |
| The idle time between calls | -0.06 | -4.0 | Kept |
| The least wait of a call | -0.02 | -1.1 | Kept for the traced delays, where a longer one gained 3.6 |
| The limit on spare workers | +0.02 | -0.5 | Kept. It gains only 0.1 on the `compute` rows, but no workload here has demoted handlers that outlast other gathers' timeouts by much |
| The rule that a call which cannot finish does not start | +0.04 | -1.0 | Kept, since such a call is certain waste. The plan rejects most of them first |
| The discount of a gather's work by its time left | +0.02 | -2.2 | **Deleted** |
| The priority of a sample; every call then reports | +0.23 | -0.2 | Kept |

The last row looked like a deletion. But its gain is mostly seed 5197, whose hot hosts have one worker and 22 ms timeouts. Without the sample, `compute` at load 2 falls from 75.6 to 62.2. A sample only from 64 shards kept
both gains, and then a test with 16 shards and one worker each fell from over 320 of 360 cheap gathers to 239: behind equal queues, all calls of a gather start together, and its cost comes too late.

## The rival: deadline order with an adaptive cap

The rival has no pass and no proposals. A lead demotes a gather whose estimated work exceeds a cap. In the model, with hints and a cap that follows the misses, it had 95.5, 76.9 and 61.5 at loads 1, 1.3 and 2, against
97.6, 90.0 and 78.1. Misses come a timeout late, so the version for the product's simulator, [worker-rivals.patch](../lab/experiments/worker-rivals.patch), steers the wait of each gather's slowest call to a target share of its timeout.
It learns the cost as the product does. These are single runs on 224 hosts, and 448 for skewed, without hints or shedding. The last column is the mean change on the 94 campaign seeds.

| Design | 0.7 | 1 | 1.3 | 2 | Noisy | Skewed | Campaign |
|---|---|---|---|---|---|---|---|
| **Negotiation** | 99.8 | 97.0 | 89.9 | 75.6 | 98.7 | 97.4 | |
| One cap that all leads share at no cost; target 0.3, gain 0.02 | 95.4 | 77.5 | 47.6 | 19.6 | 90.0 | 81.0 | |
| Target 0.5 | 95.6 | 87.5 | 77.7 | 58.7 | 94.1 | 85.9 | -7.1 |
| Target 0.7 | 96.1 | 89.3 | 77.4 | 64.0 | 96.1 | 88.8 | -9.3 |
| Target 0.5, gain 0.005 | 93.8 | 75.8 | 62.8 | 49.2 | 89.0 | 69.7 | |
| Target 0.5, gain 0.08 | 98.9 | 90.2 | 76.4 | 58.4 | 95.6 | 91.3 | |
| A cap for each lead; target 0.5, gain 0.3 | 99.3 | 94.5 | 86.7 | 64.4 | 97.3 | 91.6 | |
| The shared cap with target 0.7, and negotiation | 96.1 | 89.1 | 82.4 | 69.7 | 95.9 | 88.7 | -1.8 |

The best cap is 0.5 to 11 points behind, and one cap cannot see which hosts are hot. Adding it to the negotiation only adds victims. We did not expect separate caps to beat the shared one. Probably
they oscillate out of phase, which was not checked, and they were not run on the campaign.

## Handlers that answer later

A job of 0.4.0 could return from its handler and answer later, any number of times at once. If such a call held its worker, an
aggregator with the default single thread would run one query at a time. So a call holds its worker until its answer only if
the job states a `concurrency`. Otherwise the client reports that the handler has returned.

Through `coflowd` a worker idles for two context switches between calls, which would cap a 10 µs handler at a fraction of its
rate. The pool delivers calls ahead for 16 times the measured delay of an answer, at most 2 ms. For handlers of milliseconds that
is no call at all, unless the exchange is slow too. The count is rounded to the nearest: rounding up lowered the misses through the gRPC bridge from 7.3% to 6.6% in two runs, but would
always hold one call out of the plan's order. The idle time that remains is added to each prediction.
