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
| **0.3, 0.85 and 0.55** | About 89 | About 90 | +0.03 |

I had planned to hold a contended gather's requests at its lead until its sample had returned. Hints bound the gain of that, and it is now one point,
before the cost of the extra round trip. On the VMs, stricter rules were worse too: 61% with an allowance of 3 delays, and 65% with early
rejection from 1.5 times the mean, against 70% and 77% unchanged.

## The rival: deadline order with an adaptive cap

The rival has no pass and no proposals. A lead demotes a gather whose estimated work exceeds a cap, which falls by 5% for each
miss and rises by 0.05% for each success. In the model all leads even share one cap, and have hints.

| Model, with hints | 0.7 | 1 | 1.3 | 2 | Noisy | Skewed |
|---|---|---|---|---|---|---|
| Adaptive cap | 100.0 | 95.5 | 76.9 | 61.5 | 86.8 | 88.3 |
| Negotiation | 99.8 | 97.6 | 90.0 | 78.1 | 98.4 | 96.0 |

The cap learns only from misses, a timeout late, and deadline order has collapsed by then. We tried one gain, so a tuned cap would do
better, but needing that tuning is its weakness. Combining the two is the last row of the previous table, and did not pay.

## Handlers that answer later

A job of 0.4.0 could return from its handler and answer later, any number of times at once. If such a call held its worker, an
aggregator with the default single thread would run one query at a time. So a call holds its worker until its answer only if
the job states a `concurrency`. Otherwise the client reports that the handler has returned.

Through `coflowd` a worker idles for two context switches between calls, which would cap a 10 µs handler at a fraction of its
rate. The pool delivers calls ahead for 16 times the measured delay of an answer, at most 2 ms. For handlers of milliseconds that
is no call at all. The idle time that remains is added to each prediction.
