# The busiest aggregator

## Problem

One host must run 704 gathers a second, which is 176,000 flows and 0.68 of its 10 Gbit/s link, on three cores. With 400
embedded shards on one quiet VM, 62% to 79% were on time, although the host used only 2.2 cores. I expected to tune
allocations, but the CPU was not the limit.

## Finding the causes

First I suspected the capacity estimators, because a log showed the estimated rate falling to a tenth for moments. Single
runs of 3 s with processes on one machine, each with parts switched off:

| Variant | On time, % | CPU of the cluster, µs a flow |
|---|---|---|
| No estimators and no shedding | 76 | 129 |
| That, and no early requests without a grant | 69 | 95 |
| No estimators or shedding, and bursts that grow while polls are late | 85 | 124 |
| All three | 90 | 99 |

So the estimators were not the main cause. The simulator then reproduced the result with no CPU cost at all:

    coflow sim --workload aggregator --hosts 400 --link-mbps 10000 --duration-s 2 --rtt 300us --set jitter_us=300

Three rules that protect a 128 KiB switch buffer, which is only 0.1 ms at this rate, each kept the port partly idle:

1. A poll grants at most 0.6 buffers. [busiest-receiver.md](busiest-receiver.md) lets that burst grow while nothing is lost,
   but only below 85% of the link, and a gather's requests were not counted as grants.
2. Requests are paced below the link by a *headroom* for handlers that end at random times. For replies of 20 KB it nearly
   halved the rate.
3. On a busy port, a handler counted as slow above 26 µs, so nearly every shard got a request and then a separate grant.

Simulator, on time % (dropped %). "Deep" means that the real buffer is 4 MB, while the configuration still says 128 KiB.

| Variant | 128 KiB | 128 KiB, a poll every 100 µs | Deep, a poll every 100 µs |
|---|---|---|---|
| Before | 95.3 (1.5) | 87.5 (0.06) | 88.5 |
| No headroom while the port is busy | 97.1 (1.6) | 87.5 (0.06) | 88.5 |
| No headroom | 99.1 (3.4) | 92.1 (0.1) | 92.7 |
| No headroom, fewer slow handlers, and bursts grow below 98% | 98.9 (3.4) | 93.7 (0.04) | 100 |
| **The headroom shrinks as the burst limit grows; bursts grow below 98%; slow means over 1 ms** | 91.7 (0.3) | 86.1 (0.4) | 99.8 |

Dropping the headroom gives the most gathers on time, but loses 3% of the datagrams at a shallow switch. I chose the variant that
backs off at a loss. It costs 1 to 4 points behind a real 128 KiB port, and 5 points of goodput when the receiver's CPU is
overloaded two to five times. The fanin, mixed, crossed and dense workloads are unchanged.

## Result

Processes on one machine, at 23bd336, with 48 other hosts that hold several shards each, for 3 s: 100%, 98.9% and 95.8% on time, on
1.8 to 2.0 cores. The VM's vCPUs waited for their host for 1, 7 and 7 s in the 48 s around those runs. With 400 hosts, which need
17 cores, the only runs after the change had 74 to 147 s of such waits, and 44% to 86% on time. They say little about the change,
but show that stalls of the whole machine cost far more than their own duration. **Loopback has no switch, so none of this shows
99.9% behind a 128 KiB port.**

One run of 120 s at d6f8220, with a new seed and under 1 s of such waits, had 84,182 of 84,499 gathers on time (99.62%) on 1.9
cores, and wrote nothing to disk. So the target of 99.9% is missed. The cause of the remaining misses is not established.
