# A shard runs a call to completion

## Problem

Shards use over 80% of a fleet's CPU time. A shard that gets a few hundred requests a second is cold at each of them, and took 2.1 times the CPU time of a minimal
encrypted program. Since 0.6.0 that had grown: `strace` showed two `timerfd_settime` for each call. The first armed the call's acknowledgement, 1 to 9 ms ahead, and
the second moved the timer back after the answer. A call also entered five B-trees, of which the empty ones allocated a node each time.

## Method

All figures are from processes on one 32-vCPU AMD EPYC VM without hardware counters, with embedded nodes.

The machine was busy, and runs in turn differed by 30%. So the variants ran *at the same time* on the same 8 CPUs, each in its own network namespace: one aggregator, 16 shards and 300 gathers a second,
the load of `data_path_bench`. Each row has three runs of 2 s, in µs of a shard's CPU time for a flow. A variant without one change has all the others.

Callgrind counted the cache lines that a call touches, with a sweep of the simulated cache after each call.

## What each change gains

| Replies of 1 KB | Runs | Against all changes |
|---|---|---|
| The minimal program | 33, 34, 39 | |
| Before | 74, 79, 87 | +19% |
| **All changes** | **61, 66, 75** | |
| With a timer for each call | 67, 70, 77 | +5% |
| With every call indexed in the queue, and predicted | 62, 71, 68 | Within the noise |

| Replies of 4 KB, in three datagrams | Runs | Against all changes |
|---|---|---|
| The minimal program | 40, 38, 42 | |
| Before | 101, 95, 103 | +31% |
| **All changes** | **75, 72, 82** | |
| With a transfer for each reply | 79, 80, 85 | +7% |

| 50 shards on each of 2 hosts, 1 KB | Runs | Wake-ups a flow | p50 of a gather, ms |
|---|---|---|---|
| Before | 31, 33, 31 | 1.9 | 2.9 |
| **All changes** | **7.9, 7.5, 7.6** | 0.16 | 1.0 |
| With a flush for each answer | 28, 27, 29 | 2.0 | 2.5 |

The rest was not measured separately: the expiry in batches, one usage record for each user in place of four hash tables, reused `Call` objects, one allocation for a payload, and a call's shortcut
past the client's queue of callbacks. "All changes" also has the transmitter's coalescing by peer, which "before" lacks. It matters only in the last table.

A call now allocates three blocks, where 0.6.0 allocated eleven: the `Request`, its bytes and the reply's bytes. The handler can keep each of them. `tests/allocations` guards that count.

The simulator, median and worst of seeds 41 to 43, percent on time before and after: `fanin` 93.3 (92.9) and 93.2 (93.1); `compute` 96.0 (95.7) and 96.1 (95.8); `fanin` with 1% loss 92.6 (92.4) and 92.4 (91.8).

## The whole fleet: the targets are missed

`lab/benchmarks/probes/compare_probes.py --duration-s 4 --seed 7`, 400 hosts on an otherwise idle VM, three runs of 0.6.0 and of 81f93c9d in turn. That commit also has the first changes to the
lead's path. Stolen CPU time was at most 1.1% of the machine's.

| Figure | 0.6.0 | 81f93c9d | Target |
|---|---|---|---|
| CPU time of a flow at 400 gathers a second, µs | 136, 139, 116 | 119, 114, 115 | |
| Bare UDP, just before each run | 60, 57, 54 | 56, 53, 55 | |
| Their ratio | 2.3, 2.4, 2.1 | 2.1, 2.2, 2.1 | 1.4 |
| On time at 1,000 a second, % | 92.3, 93.6, 93.9 | 96.2, 97.3, 95.7 | 99.9 |
| At 1,500 | 47, 56, 65 | 64, 63, 65 | |
| At 2,000 | 41, 31, 43 | 42, 47, 32 | |

So the work has removed the growth since 0.6.0 and about a tenth more. The profile is still flat, and no function of the library has 2%.

## Decisions

**No timer for a call of a fast service.** The acknowledgement only saves the lead a retry, and the retry itself wakes the host. Retries are budgeted, so the rule is strict: two slow calls in a row, a deferred
answer or another running call bring the timers back. A lazy timer that wakes the host 20 ms late was not built: at one call in 4 ms, `WakeTimer` would still set the kernel's timer for many calls.

**Retained replies in lists by 50 ms of deadline.** A ring in arrival order is cheaper still, but one call with a long timeout would keep all later ones. In a heap, each removal writes to several cold calls.

**Answers wait only while six calls do.** If the next handler blocks, a spare thread must send the waiting answers, so the first one wakes that thread. With a threshold of two, a cold shard had up to 0.1 more
wake-ups for each flow than before.

## What failed, and what I got wrong

I expected the calls' tables to be most of the footprint. Under Callgrind, which probably leaves no handler fast, a call went only from 1,700 to 1,630 lines of code, and stayed at 670 lines of data.
Those are spread over some 250 functions: the socket, the cipher, the codec, the node's poll and the client.

| Experiment | A cold shard's CPU time | Kept |
|---|---|---|
| The library's code in huge pages | -2%, -5% | No |
| The heap in huge pages (`glibc.malloc.hugetlb=1`) | -2%, -2% | No |
| Prefetching the six main objects (29 KB) after `epoll_wait` | -9%, -4%, -3% | No: hardly above the noise |
| Prefetching every block of the node above 440 bytes (83 KB) | -3%, -1% | No |

So TLB misses are not the limit. `perf annotate` puts up to 1 µs on single loads of the process's own data, such as the first field that the loop reads after it wakes. The two `epoll_ctl` of
[the handoff](blocking-handlers.md) take about 1%, and stay.

## What is left

- A flow still takes about 1.2 wake-ups of a loop at 200 hosts, and more on separate machines. Each datagram that only grants, retries or probes wakes a cold shard.
- A prototype that answered inside the node, without the client, authorization, quotas or plans, reached 1.5 times bare UDP. The target needs the node's poll and the client's path to shrink as well.
- Profile-guided optimization gained 6% in that prototype, and needs a training run in the build.
