# What a cold shard waits for

## Problem

A flow cost 2.1 times the CPU time of bare UDP, and [the last attempt](run-to-completion.md) had found a flat profile on 16 shards. The aim was 1.4 times, with one pass and three system calls.

## Method

All figures are from processes on one 32-vCPU AMD EPYC VM without hardware counters, with embedded nodes. Compilers kept its load average at 40 to 200.

Variants shared one cluster of about 400 `gather_probe` hosts on 8 CPUs, each with its own share of the hosts and its own `libcoflow`. One share led all gathers, so the others were pure shards with equal work.
Two copies of one variant differed by up to 3%, so a smaller gain is not established.

## Where the difference is

`perf` on 400 hosts, 16 CPUs and 200 gathers a second, before any change, in µs a flow. The samples of bare UDP sum to 51 of the 58 µs that it reported.

| | Bare UDP | coflow |
|---|---|---|
| The send, with the receiver's wake-up | 26.5 | 35.5 |
| The wait, and for coflow about 3 µs of `epoll_ctl` | 15.0 | 16.4 |
| The receive | 3.1 | 7.2 |
| Page faults, timers, interrupts and other system calls | 0.2 | 4.7 |
| The program's own code | 1.9 | 37.4 |
| The cipher and the checksum | | 4.3 |
| The C and C++ libraries, and the clock | 4.3 | 13.5 |

Leading is 14 µs of a flow, half of it in the kernel. In a steady state a call comes with 0.03 second grants, 0.014 queue probes, 0.002 retries and 1.14 receive calls, and bare UDP sends as many datagrams.
So extra wake-ups explain a few µs, and about three quarters of the difference are user time. That is about 17,000 instructions outside the cipher, which take 3 µs when they are warm.

## What a miss costs

A microbenchmark of 200 processes, each of which slept for about 8 ms and then followed a chain of 32 pointers or jumps; ns for each.

| | In one page | In adjacent pages | 9 pages apart | The same, prefetched first | The same, in a huge page |
|---|---|---|---|---|---|
| Private data | 153 | 200 | 298 | 40 | 291 |
| Code that the processes share | 6 | 32 | 70 | 42 | 23 |

A chain through 600 lines of 50 pages took 78 µs. After one pass of prefetches it took 10 µs, after two 4, and after three 2; the passes took 1.9 to 2.5 µs in all. So the CPU drops some prefetches of a long run.

## Decision

Each event loop keeps a list of the cache lines that a call usually needs, about 400, and prefetches it twice after every sleep. The classes name those lines in `ListHotState`.
The list is never dereferenced, so it needs no lock and may be stale. A request also prefetches all tables' entries for its lead at once, and an expiring call those of the next.

To find the lines, the library was compiled with `-fsanitize=thread` and linked with a small runtime that recorded the lines of each wake-up. A call touched about 550, of which 130 were stack.

| Change, by itself | A pure shard's CPU time, in each run | Kept |
|---|---|---|
| The list, against no prefetch | -6%, -6%, -4% | Yes |
| The prefetches for a request's lead | -4% | Yes |
| Both | -7%, -8%, -7%, -6% | Yes |
| A list of whole objects and every block that they point to: 1,000 lines, of which a third were used | -5%, -2% | No |
| Also 4 or 12 KB of stack | +2%, +2% | No: only its pages |
| Also the pages of 13 library functions | +1%, +1% | No |
| Also a line in each 32 KB of the library, or in each page of its hot code | -1%; +3%, +2% | No |
| The heap in huge pages | -2%, -1% | No |
| The 175 hottest functions adjacent, by a linker script: 61 pages for 131 | -7%, +1%, 0, -4%, 0, -1%, +2% | No: within the noise, and the list would go stale |
| `-Os` | +21%, +22% | No |
| [Cold error paths, and prefetches of a batch's next call and key](../lab/experiments/prefetch-within-batches.patch) | +3%, -3%; in batches +1%, -1% | No |
| Profile-guided optimization, trained on the probe itself | -9%, -9% | No |
| The same, trained on `coflow bench` | -2%, -7%; in batches -3%, -5%, and on their lead -18%, -11% | No: it doubles the build, which then needs sockets and is not reproducible. [It was adopted later](profile-guided-build.md) |

Debian's static Abseil is not position-independent, so the variant with static dependencies, `-fno-plt` and TLS descriptors did not link, and was not measured.

## Batches

Ten calls that arrived together cost a shard six context switches and four sends. The first answer that waited for the rest woke a spare thread. A cold batch outlasts the handoff's 0.1 ms, so that thread then took the loop, and sent the answers in pieces.

Now two or more waiting calls of a service whose last handler was short run as a *batch*. It arms a timer of 0.5 ms in place of the watch on the loop's events, and its answers wake nobody. If a handler blocks after all, the timer wakes a spare thread.
A single call keeps the watch, because a short timer costs more.

`data_path_bench` with replies of 2 KB, both variants at the same time, two runs:

| Calls that arrive together | A shard's µs a flow, before | After | Wake-ups a flow, before | After |
|---|---|---|---|---|
| 8 | 16.1, 20.0 | 13.7, 17.1 | 0.47, 0.48 | 0.135, 0.134 |
| 2, on saturated CPUs | 36.4, 41.7 | 36.6, 39.8 | 0.42, 0.40 | 0.38, 0.33 |

`tests/allocations` guards the six system calls of a batch. A call in a batch still costs about 7 µs, mostly for misses on its `Call`, its reply's memory and the allocator.

## Result: the target is missed

Release builds. *Before* is f9878f1d. *After* is abb7568b, which also has shard ids, the directory, the hosts' own overload control and the partitioned link.

| Figure | 0.6.0 | Before | After |
|---|---|---|---|
| A pure shard's µs a flow, all three in one cluster; the median and range of six runs | 104 (94 to 113) | 94 (86 to 103) | 89 (81 to 100) |
| All hosts lead, 200 gathers a second on 16 CPUs, in turn; bare UDP had 48, 49, 49 | 113, 98, 110 | 101, 105, 98 | 93, 99, 114 |
| The same at 70 a second each, as separate clusters at the same time; bare UDP had 54 (49 to 57) | 130 (115 to 136) | 114 (108 to 127) | 119 (107 to 135) |

Within a run of the first row, the shard was 0 to 7% cheaper than before, and 11% to 15% cheaper than in 0.6.0. The other rows are too noisy to show that, and a flow still costs about twice the CPU time of bare UDP.
Single runs there missed up to 2.6% of their gathers while bare UDP missed none, in all three versions. That is undiagnosed. `--rate 1000` needs a whole idle machine, and was not run.

## Wrong guesses

- **A list would remove most of the user time.** The microbenchmark promised 30 µs. The list saves about 12 and costs 6, because real pages are scattered and a real chain already overlaps some misses.
- **Code pages matter.** Halving them gained nothing certain. Profile-guided optimization halves them too, but also removes 15% of the lines and most taken branches, and `-Os` does the opposite. So cold branch prediction is the likely cost; without counters that is an inference.
- **One pass would be much cheaper than two.** The second iteration runs in the lines that the first has loaded. All idle polls together are about 110 of a call's 1,500 lines of code, and they were left.

## Not built: no `epoll_ctl`

The handoff's two calls are 2.9% of a shard's samples. A spare thread could instead wait on the loop's own epoll set. Every source would then have to be edge-triggered, the spare would have to pass on the events that it takes,
and a busy loop would need today's mechanism as well, since each event during an iteration would wake the spare. With `EPOLLEXCLUSIVE` nothing is taken, but the loop would depend on an order of wake-ups that epoll_ctl(2) does not promise.
