# Batches of requests

**Problem.** A hand-written TLS program carried 10 to 20 times as many gathers of 2 KB replies, because all that it has for a peer shares one send. Datagrams could [already be shared](event-loop-cost.md),
but every gather's requests left at once, in an order and through relays of its own. So each gather woke every shard, at 40 to 65 µs for a flow.

Real figures are from embedded nodes as processes of one VM, with two CPUs for the aggregator and four for the shards, and a timeout of 50 ms. Compilers kept the load average at 60 to 130, so ratios under 1.3 are ties.

## When to hold

The runs are of `data_path_bench` with 200 shards of 2 KB, at 1,000 gathers a second, with shedding switched off. Without batches the capacity there is 184.

| Rule | On time, % | Gathers in a batch |
|---|---|---|
| The gap is half of the time for which the oldest batch is overdue; a gather is answered at 75% of its shards | 6 | 5.7 |
| Three quarters of that time | 28 | 7.8 |
| Half of it, answered at 95% | 55 | 8.4 |
| **Until no batch is overdue, as in Nagle's algorithm; answered at 97%** | 91 | 7.9 |

I expected the proportional gap to be better, since it keeps two batches in flight. But it sends a small batch whenever only one is in flight, and so keeps the shards saturated. Their slowest replies then take three times as long as the median.
The last row also has the changes below.

On a path with jitter, a batch is overdue without any queue. A hold then only trades latency for CPU time. So it is limited to a fifth of the slack, and needs an earlier gather within that time.

## What else a batch needed

| Change | Evidence |
|---|---|
| The members request each host in the same Poll | The port serves gathers one after another, and its window can hold less than one gather of 20 KB replies |
| Only the link's time limits a batch of under 8 | `CpuMeter` had measured the cost without batches, and so allowed none: 142 of 700 gathers joined one |
| Held requests are not released without a grant during the batch's own port time, nor by a lead whose CPU is the limit | Preempted handlers looked slow, and 73% of the requests needed a second grant. Afterwards 0.6% did |
| The reply window covers the mean delay of the network, not only the base round trip | Otherwise queues at the shards fill it, and the lead falls back to small grants. The simulator's `aggregator` with jitter is unchanged |
| The datagrams for one peer are padded to equal sizes, and so leave in one segmented send | A control datagram holds four requests. Not measured apart |
| No relays, if that takes at most 100 sends for each member | At 300 gathers a second, p99 fell from 31 to 18 ms. A retry no longer overtakes a slow relay, which had counted as 200 to 340 losses |
| Only services whose handlers mostly take under 200 µs | With saturated workers, a hold hid calls from their plans, and two tests of the shedder failed |
| A member's results wait up to 1 ms for each other | An iteration has one or two replies for each member. In two pairs of closed loops at each width, the lead's time for a flow fell by 10% to 25%. The throughput rose by 3% to 10% at 32 shards, and fell by 5% to 10% at 200 |
| Only services whose replies are small or of a steady size | Members have no sample, so each request reserved its whole grant. On a long path, 3 of 140 gathers missed at a third of the link's rate |

Requests stay within 1,280 bytes a datagram. Larger ones would need a test of the path MTU between every relay and its targets, and would gain nothing at an MTU of 1,500.
My first padding byte was the tag of `doctor`'s probes, so the runtime dropped those datagrams, and the simulator did not.

## The lead's own cost

With batches the lead is the limit. Driven alone with warm caches, its core takes 7,300 instructions and 0.9 to 1.3 µs for a flow of 2 KB. Encoding the request is 30% of those, the checksum 11%, and the estimators 13%.
In a process the same code takes about 4 µs, with a flat profile whose top lines are the first access to a `Shard`. So requests now prefetch their shards, a check visits only requested shards, and a complete gather skips one pass. These were not measured apart.

## Results

`compare_capacity.py`: gathers a second with 99% within 50 ms, as the median and range of three alternating searches, or of six for coflow and TLS in the last row. The load average was 50 to 180.
*Before* is one search of f9878f1d. *Now* also has the cheaper shards, the link's threads and the new admission. gRPC ran in a separate series for the rows of 2 KB.

| Shards and reply | Before | Now | TLS program | Now / TLS | Target | gRPC | Now / gRPC |
|---|---|---|---|---|---|---|---|
| 32, 2 KB | 1,953 | 5,430 (4,242-6,554) | 20,724 (17,170-24,139) | 26% | 50% | 791 (791-839) | 6.9 |
| 200, 2 KB | 184 | 550 (236-1,167) | 3,434 (1,638-3,475) | 16% | 50% | 79 (66-106) | 7 |
| 32, 20 KB | 1,778 | 1,677 (1,491-1,886) | 2,471 (1,638-2,779) | 68% | 100% | 506 | 3.3 |
| 200, 20 KB | 118 | 202 (105-320) | 272 (130-351) | 74% | 100% | 40 (30-64) | 5 |

The gRPC peer now starts its calls on the caller's thread and links tcmalloc, which tripled its capacity at 32 shards. That is still a third below the earlier harness's 1,242 on a quiet machine.

At 200 shards of 2 KB, every search but one was capped by its first trial, which failed at 250 to 584 gathers a second. A new lead batches only after about six gathers have ended, and its first trial also meets cold processes.
The one search that started at 118 reached 1,167.

`data_path_bench`, three alternating pairs on seeds 21 to 23. Its gathers vary in width in the first two rows, so they form no batches there.

| Figure | Before | Now | Target |
|---|---|---|---|
| 704 gathers a second: on time, % | 54, 70, 100 | 80, 99.9, 100 | 99.9 |
| There: p99, ms; cores | 280, 277, 113; 1.2 to 1.3 | 282, 184, 49; 1.1 to 1.4 | 30; 1.2 |
| Thousand flows a second on one core, 5 KB | 185 (182-271) | 224 (202-308) | The minimal program's 381 |
| 20 KB | 61 (44-70) | 86 (79-101) | 182 |

## Limits

Only gathers with the same set of hosts share a batch. Replicas that take turns form one set for each turn, but gathers to random subsets never do.
