# Tuning the gRPC peer

**Problem.** The replay's gRPC peer had one caller thread, always began at the first replica, never cancelled a call and
had no workers. Its users would accept none of that, so its 68.1% on time said little. It now has the settings in
`docs/benchmarking.md`. Every figure here is from separate machines: 448 hosts on 56 VMs of 4 vCPUs, seed 5, 3 s, one run
each. Shares are percent on time. The published runs use other seeds.

## Settings tried

`compute` at load 0.7 with 3 replicas. The two groups ran on different VMs, so compare only within a group.

| VMs | Caller threads | Balancing | Hedging | Queue limit | On time | CPU µs a flow |
|---|---|---|---|---|---|---|
| A | 1 | round robin | none | | 36.8 | 514 |
| | 4 | round robin | none | | 2.9 | 541 |
| | 2 | least request | none | | 24.5 | 519 |
| | 2 | round robin | at p99 of earlier latencies | | 30.2 | 527 |
| | 2 | round robin | after 95% of the query | | 32.3 | 524 |
| B | 1 | round robin | after 90% of the query, without a budget | | 45.9 | 515 |
| | 1 | round robin | after 90% of the query, up to 10% | 30 | **51.4** | 519 |
| | 1 | round robin | the same | 12 | 46.0 | 521 |

With one replica at load 1, a queue limit of 30 gave 4.3 against 6.3 without one. So the published runs have one caller
thread and round robin; with replicas also `--hedging query --hedge-percentile 90 --max-queued-calls 30`. The differences
within group B are about as large as those between repeated runs.

**Eleven more runs were lost.** I cut the time before the start from 23 to 11 s, because host 0 had connected in 8 s. In
ten of them a slower machine had not, and its hosts were missing. Their order with 3 replicas still agrees: a queue limit
43.9, hedging within the query 37.7, neither 36.4, hedging at p95 of earlier latencies 29.7, least request 26.7.

## What limits it

I expected more caller threads to help, since starting 250 calls takes one thread many milliseconds. They did harm, and
the transport's CPU time is the likely reason: at 500 µs a flow, gRPC needs 1.6 of each VM's 4 cores at load 0.7, beside about
one for the tunnel. A model of FIFO workers without any transport has 97.5% at that load and 72.9% at load 1. **So on these VMs the
comparison measures the transports more than the order of the calls.** With 4 hosts on each VM and half as wide queries, gRPC had
45.8% at load 1 and coflow 82.5%.

A caller starts about two queries a second, so it rarely has another call outstanding to any replica. Least request then
has nothing to choose by. A percentile of earlier latencies hedges every call of an expensive query and none of a cheap one,
which is why the query's own replies are the better trigger.

## The peer on one machine

`lab/benchmarks/peers` has one replica and no workers, so only its number of completion queues can be tuned. These are
processes on one machine: the two-tier search on 8 reserved CPUs of a busy VM, in three alternating runs of 1 s. Each cell is the
median and the range. 0.4.0 was built with LTO and 62e84d2 without it.

| System | Flows per CPU-second | p50, ms |
|---|---|---|
| gRPC, 1 queue | 4,552 (4,404 to 4,900) | 4.26 (4.00 to 4.39) |
| gRPC, 2 queues | 4,369 (4,303 to 4,578) | 4.44 (4.15 to 4.46) |
| gRPC, 4 queues | 4,180 (4,061 to 4,459) | 4.42 (4.36 to 4.62) |
| Embedded, 0.4.0 | 7,728 (6,800 to 8,409) | 2.54 (2.32 to 2.89) |
| Embedded, 62e84d2 | 7,120 (7,100 to 7,531) | 2.73 (2.55 to 2.77) |
| `coflowd`, 0.4.0 | 4,062 (3,921 to 4,090) | 4.06 (4.04 to 4.24) |
| `coflowd`, 62e84d2 | 4,008 (3,672 to 4,320) | 3.94 (3.67 to 4.41) |

Two queues gain nothing over the 1 and 4 that the script compares. With idle workers, the medians of 62e84d2 are within 9% of
0.4.0's, but the ranges are too wide to establish a bound of 10%.

## Not tried

gRPC's callback API, a release newer than Debian's 1.51, streaming calls that share one stream, and load reports from the servers.
