# The CPU time of a gather's flow

All figures are from processes on one 32-vCPU AMD EPYC VM without hardware counters.

## Problem

The target is 1.5 times the CPU time of a bare UDP probe that runs the same queries without a cipher, pacing,
retries or a check of the bytes. Through `coflowd` it is 1.5 times that probe with a hand-over to a job thread.
On a quiet VM, with 400 hosts, 400 queries a second and an MTU of 9000, in three alternating runs:

| µs a flow | Probe | Embedded | Probe with a job thread | Through `coflowd` |
|---|---|---|---|---|
| The first version, e5f6ae0 | 43 to 51 | 123 to 134 | 99 to 112 | 189 to 205 |
| 23bd336, which also has load shedding | 47 to 48 | 115 to 120 | 105 to 110 | 192 to 199 |

So the ratios are **2.5 and 1.8, and both targets are missed**.

## What limits it

An embedded shard wakes 1.0 times for each flow, as the probe does, so no wake-up is left to remove. Its profile is
flat: 53% kernel, 33% our code spread over more than 100 functions, 9% libc and 2% cipher. Trivial functions such as
`clock_gettime` and `pthread_mutex_lock` each take over 1 µs, which points to cache and TLB misses: a shard runs for
0.1 ms every 4 ms. An accident confirmed this. Shards whose executable was shared with three times as many other
processes used 15% less CPU than shards with a private, better optimized one. Every later comparison gave each
variant its own copy.

The kernel's part alone is about 60 µs, more than the whole probe, although the system calls are nearly the same. I
infer that 400 larger processes also push the kernel's data out of the shared cache. To reach 72 µs, all user code
would have to fit in about 10 µs.

## A cheaper wake-up

Variants ran at the same time in one cluster of 45 shards, each answering 300 requests a second with 1 KB, beside other
work. Two copies of one variant differed by at most 2%. Each row is relative to the one above it.

| Change | Embedded shard's CPU time | Kept |
|---|---|---|
| The kernel timer is moved later only when it is about to expire | -4%, -4%, -7%, -7% | Yes |
| Link-time optimization | -5%, +1%, -3%, -4% | Yes, also for `libcoflow` |
| The 140 hottest functions placed together by a linker script (107 KB) | -7%, 0% | No: uncertain, and the list would go stale |
| Prefetching that code after each wake-up | -2%, 0% | No |

The first row matters because a request moves the node's timeout earlier, to the call's deadline, and the reply moves it
back. An attempt at profile-guided optimization recorded no profile, and was not repeated.

## The path through the daemon

The same method; job and daemon of one shard, in µs a flow, two runs.

| Option | Job | Daemon | Both |
|---|---|---|---|
| One write and one read in each direction, from the handler's own thread | 58, 67 | 109, 126 | 167, 193 |
| The daemon polls for up to 150 µs instead of sleeping | 28, 37 | 105, 129 | 133, 166 |
| Job and daemon bound to the same CPU | 28, 36 | 69, 85 | 98, 122 |
| Embedded | 70, 82 | | 70, 82 |

Half of the job's time is the interrupt that wakes the daemon's idle vCPU. The bytes hardly count, so a shared-memory
ring, which would need the same wake-ups, was not built.

Polling looked like a gain, so I built it properly: only while recent answers came within 150 µs
(`lab/experiments/poll-for-answers.patch`). On the quiet VM it gave 189 to 194 µs against 190 to 201 with 400 hosts, and
275 to 301 against 289 to 305 with 100. That is within the noise, and real handlers take longer anyway. Not kept.

Binding both to one CPU saves over a third, but a handler that computes would then starve its daemon, so the library
does not do it. A job that needs the CPU time should embed its node.

## Against gRPC

[performance-one-machine.md](../docs/performance-one-machine.md) has the figures. A 20 KB flow costs an embedded cluster 177 µs
and a 1 KB flow 103, where gRPC with TLS needs 301 and 266. So the target of twice gRPC's efficiency is met at 1 KB, and
missed at 20 KB (1.7 times; a single run of an earlier commit had 2.2). The larger reply is 14 datagrams and needs a
transfer at each end; that path was not profiled.
