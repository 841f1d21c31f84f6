# One fabric estimator

**Problem.** Four loops measured the network, each with its own probes and its own idea of a queue, and three more corrected the plan or the bursts.

- None reacted to loss without a queue. Behind a policer, goodput was 1% to 10% of its rate.
- A FIFO queue that other traffic kept full was taken for the base round trip, and goodput fell from 85% to 2%.
- With a wrong `link_mbps`, the port's own queue also counted as an overloaded uplink, which cost 13 points.
- A queue at one responder counted as an overloaded uplink too ([K968](bugs/bug-968-large-requests-stall.md)).

`FabricEstimator` now sends all probes, and assigns each delay and loss to [one cause](../docs/control-loops.md#capacity-of-a-port). The reactions to a slow port and to a shared link are those of
[measured capacity](measured-capacity.md) and [shared uplinks](shared-uplinks.md). The count of constants in `port_tuning.h` fell from 123 to 93; about a dozen new ones are local to the peer layer.

## Results

Simulator, `lab/targets/compare_builds.py`, percent on time as the median and the worst of seeds 21 to 23. Tuning used seeds 1 to 9. The second column also has the other changes of that time, such as the budgets for retries.
The rows of `compute`, `aggregator` and 10% loss, and the stored variants, were measured before the fixed reserve was removed and old gaps were set apart (see below).

| Case | 0.6.0 | Now |
|---|---|---|
| `fanin`; as stored coflows | 93.7, 91.6; 93.4, 91.3 | 93.7, 91.6; 93.7, 91.4 |
| `mixed`; stored | 94.0, 93.8; 94.4, 93.5 | 94.1, 94.0; 94.4, 94.0 |
| `racks`; stored | 82.4, 81.8; 84.1, 78.6 | 83.0, 82.0; 85.0, 83.7 |
| `compute`; `compute-noisy`; `compute-skewed` | 97.2, 96.7; 97.2, 94.9; 99.7, 98.8 | 97.2, 96.6; 97.1, 94.3; 99.7, 98.7 |
| `fanin` with 1% loss; stored | 92.6, 91.2; 91.9, 90.2 | 93.0, 90.4; 92.1, 90.2 |
| `crossed`, stored | 89.0, 87.7 | 88.5, 87.0 |
| `large-bulk` | 69.9, 67.0 | 69.9, 66.5 |
| `link_mbps` 50 times too high; stored | 79.4, 72.9; 85.0, 83.5 | 92.5, 92.3; 92.3, 91.5 |
| `aggregator` with a Poll every 200 µs; stored; every 500 µs | 93.9, 92.2; 95.2, 94.9; 53.2, 49.0 | 97.8, 96.4; 99.3, 98.9; 80.0, 78.1 |
| `fanin` with 10% loss | 81.7, 80.6 | 78.3, 78.3 |

On real processes on a busy machine, goodput behind the policer is 63% to 76% of its rate, and 83% to 90% behind the FIFO queue. Beside six more clusters and a campaign, at a load average above 100 on 32 CPUs,
those fell to 41% to 58% and to 70%. That is undiagnosed, and below the 50% that the script of the policer requires in two runs of three.

## The signal of loss

| Signal | Verdict |
|---|---|
| The share of grants that are resends, as before | A retry to a slow host counts as a loss |
| Lost probes, as before | They are too few, and only a later response reveals one |
| **Gaps in each peer's sequence numbers** | Chosen. The replay window already finds them, they do not depend on the sender's speed, and 0.6.0 has them too |

Counting every gap was wrong. A restart, a healed partition or a flapping link reveals many old losses at once, and two of 200 campaign seeds then limited an idle port to a quarter of its link for seconds.
So a gap counts toward a policer only if its peer was heard within 20 ms. Applying that to shared links too cost `racks` 3.8 points, since its peers are seldom called. The price is that a policer is not found from replies of one datagram, each from a host that is seldom called.

## A policer

Loss does not show its cause, so a reduction is a trial: the port falls to the rate that was delivered, and keeps that only if the loss then ends. Goodput on real processes, in single runs at 150% load:

| Change, in order | Goodput |
|---|---|
| Each rise of the limit is 1.5 times the last | 77% to 79% |
| The same beside the budgets for retries, on a busier machine | 36% to 65%; 14% to 65% with a `link_mbps` 100 times too high |
| A busy event loop no longer excuses a loss; rises are slow once the loss has returned; a failed trial above the delivered rate is repeated lower | 76% |

With 10% random loss, the failed trials of the first seconds cost about 2 points, and the tests of source ports about 1. Keeping a first trial out of the plan cost another 1.6, since coflows then missed instead of being demoted.

The FIFO queue needs no trial: a delay that comes with losses never raises the base round trip, and a shorter round trip lowers it even while the port is busy.

## The port or an uplink

A probe whose rate agrees with the two before it has met the port's own queue, and is no sample of an uplink. A new estimate of the port also clears the level. Together these gain the 13 points; they were not measured apart.
Gathers on `racks`, 120 hosts, as the mean of three tuning seeds, where 0.6.0 has 81.4:

| Variant | On time |
|---|---|
| Two agreeing probes make a queue the port's, and count as an empty uplink | 77.7 |
| Three, and they are no sample | 79.6 |
| The same with a gain of 60 instead of 120; of 30 | 82.4; 83.3 |
| A gain of 30, and a slowdown of 10 for each unit of fill instead of 5 | 83.9 |

The lower gain made the rules that confirmed a large rise needless, but one seed in three then collapsed for its first 300 ms (79.1). Counting losses after any queue at the uplink, and not only after a long one, ended that (83.7).
Counting only losses above 4% brought it back (78.5). A level that follows the median of three samples lost 2.6 points.

## The three deleted loops

Deleting `PortMeter`, `BurstLimit` and the overhead share, by itself, changed the mean of seeds 1 to 3 by -0.3 on `fanin` and stored `crossed`, -0.5 on `racks`, -2.0 on stored `racks`, and **-8.7** on a stored `aggregator` that polls every 200 µs.
A daemon that polls late now bursts up to its whole port buffer, without a loop.

| Largest burst | Simulator, a real 128 KiB buffer: stored at 200 µs; gathers at 500 µs | Processes over loopback, 32 cores: gathers; stored, of 2,111 |
|---|---|---|
| `BurstLimit` (0.6.0) | 97.9; 51.9 | 1,911, 1,931, 1,918; 892, 661, 822 |
| **The buffer** | 100; 83.8 | 1,753, 1,542, 1,824; 809, 693, 804 |
| 16 buffers | 99.7; 33.9 | 1,634, 1,895, 1,899; 690, 770, 837 |

That is a real trade-off. An aggregator whose CPU is saturated loses 4 points or more where the real buffer is much deeper than `port_buffer_bytes`, as on loopback, and gains 30 where it is not. A bulk flow of 1 GiB had 5.7 to 7.0 Gbit/s, against 6.2 to 6.6.

A fixed reserve of 5% for control traffic, in place of the overhead share, was tried and not kept. It gained 0.2 points on stored `crossed` over six seeds and 1 to 2 on `hot-senders` with slow links, and lost 0.5 on `large-bulk` over nine.
Without it, `crossed` is 0.3 below 0.6.0 on those seeds, and `large-bulk` 0.2.

## Not done

A policer on what a host sends is not measured, since only its receivers see the gaps. `racks` was not run on 240 hosts, and nothing was run on separate machines.
