# The exchange of calls and results with `coflowd`

## Problem

A cold flow through `coflowd` took twice the CPU time of an embedded one, and the target was 0.7 of 0.6.0's. A call has three wake-ups: the daemon's for the request, the job's, and the daemon's
for the answer. It had 11 system calls, no timer and no other thread. The four calls on the Unix socket were 21% of the samples. On an aggregator, replies that arrived one by one woke the job for each.

## Method

All figures are from processes on one 32-vCPU VM that also ran builds, in µs of CPU time for a flow, daemon and job together. *Cold* is `data_path_bench daemons --hosts 8 --shards 1 --rate 3000
--aggregator-cpus 4`: eight hosts on four CPUs, each with 375 independent calls of 1 KB a second, as on a fleet's machine.

The cost of a wake-up depends on whether its CPU is idle, and runs in turn differed by up to 40%. So most variants ran at the same time on the same CPUs, which keeps those about half busy.
Builds are `-O2` without link-time optimization (LTO) unless stated; 0.6.0 has it.

## What each change gains

| Cold, five runs in turn | Runs | Median |
|---|---|---|
| 0.6.0 | 146, 169, 148, 165, 166 | 165 |
| Before | 142, 191, 170, 168, 147 | 168 |
| **With the shared channel** | 140, 136, 133, 136, 117 | 136 |

| Cold, four runs side by side, at 9ea83e2e | Runs | Against 0.6.0 |
|---|---|---|
| 0.6.0 | 130, 125, 125, 118 | 1 |
| The channel and batched results | 113, 115, 111, 102 | 0.90 |
| **With LTO, as released** | 100, 103, 109, 102 | **0.82** |
| Also with profile-guided optimization | 102, 95, 96, 88 | 0.76 |

| The aggregator of 200 shards of 2 KB, three runs in turn | Runs | Wake-ups a flow |
|---|---|---|
| The channel | 37, 44, 36 | 1.47 |
| **With batched results** | 30, 31, 36 | 0.76 |

With 50 shards, whose replies come within 2 ms, batching cut the wake-ups from 0.95 to 0.34 and left the CPU time unchanged.

A call now has nine system calls: `epoll_wait`, `recvmmsg`, a signal, `epoll_wait` and `sendmmsg` in the daemon, and `epoll_wait`, a signal and the two `epoll_ctl` of [the handoff](blocking-handlers.md) in the job.
`ClientChannelTest` guards that no call uses the socket, and `SharedChannelTest` that a reader with unread frames gets no further signal.

## Result

Release builds of 0.6.0 and of af217a3b, which also has the changes to the node's own path; three runs of each.

| Figure | 0.6.0 | af217a3b | Ratio | Target |
|---|---|---|---|---|
| Cold, side by side | 148, 152, 152 | 137, 138, 135 | 0.91 | 0.7 |
| The same on busier CPUs | 128, 144, 137 | 109, 108, 112 | 0.80 | 0.7 |
| `--hosts 50 --shards 50 --rate 375 --aggregator-cpus 2`, in turn | 128, 128, 128 | 108, 102, 104 | 0.81 | 0.7 |

So that target is missed. The three wake-ups remain, and their share grows as the CPUs get more idle.

The idle p50 at 200 shards of 2 KB was 12.5, 13.2 and 13.0 ms through `coflowd`, against 15.6, 15.7 and 15.5 for gRPC with TLS and tcmalloc, in alternating runs on six CPUs. That meets its target.
0.6.0 had 1.2 times gRPC's in an earlier series, and was not run in this one. `compare_capacity.py --latency-rate 20` gave 0.46 of its own gRPC peer, which is slower.

## Decisions

**The socket stays, and the channel only passes it.** A ring that replaced the socket would need wrapping, back pressure, a path for descriptors and a switch in mid-stream. Here a batch that does not fit
goes to the socket, and two counters keep the order. An empty buffer restarts at its first byte, so a cold call touches one page in each direction.

**Each side creates the region that it writes.** In a region that both can write, a job could punch holes, and the daemon's next access would wait or get `SIGBUS`. `F_SEAL_FUTURE_WRITE` forbids that, but also
every later writable mapping.

**The signal is `TFD_IOC_SET_TICKS` on a timerfd.** It is the only cheap signal that I found which a job cannot block:

| Signal | Why not |
|---|---|
| An eventfd | Both sides share its flags. A job can clear `O_NONBLOCK` and fill the counter, and an asynchronous completion can fill it so that even a write of 0 blocks |
| A pipe | Its reader can hold the pipe's mutex in a blocked `splice` |
| A byte on a socket | It keeps the cost of the send |
| An eventfd inside an epoll descriptor | It would work, but depends on undocumented edges of nested sets |

**The offer is a request that 0.6.0 ignores,** because both of its hellos reject further bytes. Both mixed pairs ran `data_path_bench`. The daemon drops its answer rather than wait for room for a descriptor,
since another user can fill that.

**A service offers at its registration.** At first it did so after 16 calls. All 200 hosts of one machine then set up their channels during the same gather, and p99 was 73 to 77 ms instead of 17.

## What failed, and what I got wrong

I expected most from keeping the job on the daemon's CPU. Waking an idle vCPU took the daemon 22 µs and the job 13. But the kernel prefers any idle CPU even for a synchronous wake-up, so only an affinity mask does that.

| Cold | Without | With | Kept |
|---|---|---|---|
| Both bound to one CPU, with mostly idle CPUs, before the channel; two runs | 172, 183 | 123, 138 | No |
| The same with half-busy CPUs; four runs side by side | 112 | 109 | No: a handler's threads would inherit the mask |
| Both bound only while they sleep, by two `sched_setaffinity` | 112 | 136 | No |
| The daemon spins for the answer for up to 30 µs; 100 µs; four runs in turn | 139 | 158; 159 | No: [the patch](../lab/experiments/spin-for-answer.patch) |
| The channel and the connection in the prefetched `WorkingSet`; 8 hosts, 50 hosts | 123.6, 196.8 | 123.5, 196.1 | No |

An operator whose handlers are short and whose machines are mostly idle can still bind both processes to one CPU.

Not built: a job that sends its reply itself, under a key that is derived for that call. It would remove the third wake-up, about 15% of the samples. But it changes the wire, needs a route from the job's network namespace,
and bypasses the egress port.

## The interfaces

`lab/benchmarks/interfaces/gathers.py`, three rounds on a busy machine; times of a gather against C++ at both ends.

| Interface | 8 x 100 B | 256 x 1 KB | 8 x 4 MB |
|---|---|---|---|
| C++, in ms | 0.84 | 3.2 | 101 |
| Caller in C, Python, asyncio | 1.1, 1.1, 1.3 | 0.9, 1.2, 1.0 | 1.1, 1.2, 1.2 |
| Shards in C, Python, asyncio | 1.1, 1.4, 2.2 | 0.8, 1.2, 1.6 | 0.9, 0.9, 0.8 |
| The CLI | 14 | 5.0 | 1.5 |

The CLI's gap is [the start of its process](cli-start.md), with a flat profile. An asyncio shard takes 25 µs more than a C one for a single call, and 4 to 8 µs for each of 32. Neither was changed.
Large replies are slow in every interface, at least 60 ms against the link's 26. All eight end at about the same time, and each then takes 3 to 4 ms to cross the socket.
