# What a wake-up costs, and how many a flow needs

## Problem

`cpu_us_per_flow` on the fan-in trace was 0.67 of the baseline's (target 0.5), and a CPU-second carried
0.93 and 0.71 times gRPC's flows (target 2). [cpu-per-flow.md](cpu-per-flow.md) had found no hot function.

All figures are from processes on one 32-core AMD EPYC VM without hardware counters, at a load average
of 10 to 60 from other work. One binary's cost for a wake-up varied from 60 to 160 µs between runs. So
variants were compared within one cluster: 300 senders of 1 KB flows, the binaries dealt round-robin,
CPU time from `schedstat`. Two copies of one binary then differed by at most 2%.

## Wake-ups by cause

A temporary build counted the iterations of the event loops. `coflow bench`, 4 s of the fan-in trace,
seed 11, at 4dfd59f; for each flow:

| Daemon | Cause | Wake-ups |
|---|---|---|
| Sender | `Send` | 0.92 |
| Sender | A Pull or a Grant, often with a Receipt | 0.87 |
| Sender | A Receipt alone | 0.30 |
| Sender | A timeout that fired no timer, presumably the shaped port's | 0.18 |
| Sender | Timers: spreading and retries 0.06, the deadline 0.05, the egress plan 0.04 | 0.15 |
| Sender | Others and combinations | 0.18 |
| Receiver | Mostly the shaped port's quantum | 0.39 |

The 504 senders used 79% of the daemons' CPU time: 55% of it in user code, 19% in `epoll_pwait2`, 10% in
`sendmmsg`, 9% in the reply's `sendmsg` and 7% in the two reads. A wake-up makes two or three system
calls, none of them redundant. The receivers spent 36% of theirs on waking senders over loopback.

In an unshaped fan-in a sending daemon woke 2 to 4 times for each flow, and its client twice.

## Fewer wake-ups

32 senders, 150 coflows/s, one run each, every row on top of the last:

| Change | Daemon's wake-ups, 1 KB / 20 KB | Client's | Flows per CPU-second, 1 KB / 20 KB |
|---|---|---|---|
| Before | 2.08 / 2.92 | 2.00 | 2,091 / 1,562 |
| Successful Receipts wait 1 ms for each other flow, up to 20 ms | 1.39 / 2.24 | 1.30 | 2,516 / 1,782 |
| An Offer is not spread by less than twice the timer lateness | 1.31 / 2.06 | 1.31 | 2,758 / 1,877 |

The price of the first is that a sender of a wide coflow learns of its success up to 20 ms later.

On slow links, a successful Receipt may also wait for the time left until the deadline, at most twice
its sharing delay; released senders already wait that long. The sender's deadline timer, and the plan
of an egress port with under 2 ms of work, became lazy timers, which wait up to 20 ms for another
wake-up. In an overloaded run each of those two had fired about once for every two flows. Together:

| | Before | After |
|---|---|---|
| Control datagrams per flow: fan-in, mixed, crossed (simulator, tuning seed) | 1.46, 1.82, 1.54 | 1.27, 1.67, 1.53 |
| On time, % | 94.4, 94.8, 87.5 | 94.4, 94.8, 87.9 |
| `cpu_us_per_flow`, one run each | 312 | 284 |

## A cheaper wake-up

Change in the sending daemons' CPU time. "Bound" daemons each stay on one CPU, as in a large `coflow
bench`; without that, nearly nothing helped. Most cells are from two runs.

| Variant | Unbound | Bound | Kept |
|---|---|---|---|
| Link-time optimization | -1% to -6% | -10% to -12% | Yes |
| The first heap block in a huge page | 0 to -2% | -5% to -9%; -5% as committed | Yes |
| Profile-guided optimization, beyond LTO | -4% to -7% | -9% | No: the build would need a training run |
| Inline system calls and a direct call of the vDSO | 0 | -4% | No: specific to one architecture |
| Text in a huge page | -3% | +2% | No |
| Static libstdc++ and Abseil | +1% | | No |
| That, and not position-independent | -2%; with aligned segments, -4% to -11% | | No: it gives up ASLR |
| glibc's allocator | 0 | | No |
| Prefetching the 50 to 400 hottest code lines after each wake-up | -1% to -5% | | No |

The profile misled. It charged 1 to 3 µs of each wake-up to `clock_gettime`, `steady_clock::now` and the
system call wrappers, which suggested that a few TLB misses were the cost. Bypassing those functions
gained little or nothing.

Not built: a second client socket that does not wake the daemon, for flows that wait to be pulled, and a
second UDP socket for Receipts. Each would save an estimated tenth, and each needs a polling timer.

## Result

At 065a249, three alternating runs on the busy VM.

`coflow bench --trace F --hosts 512 --link-mbps 100`, with 5 s of the fan-in trace, seed 1:

| Daemons | `cpu_us_per_flow` | On time, % |
|---|---|---|
| Baseline, with its own harness | 322, 332, 358 | 87.0, 86.5, 87.3 |
| Baseline, bound to CPUs | 241, 225, 272 | 77.1, 79.4, 82.4 |
| 065a249, bound by its harness | 173, 188, 212 | 80.4, 89.6, 49.8 (with one breach of P3) |

The medians' ratio is 0.57, but only 0.78 with both bound, so the target of 0.5 is missed. Binding
also costs completions when other work competes for the CPUs.

`lab/benchmarks/peers/compare_loopback.py --repeats 1 grpc --duration-s 2`, and `udp --duration-s 8`; coflow's
figure divided by the peer's:

| Run | Flows per CPU-second | p99 |
|---|---|---|
| gRPC, 32 x 1 KB | 1.19, 0.92, 1.21 | 1.39, 3.09, 0.90 |
| gRPC, 32 x 20 KB | 0.97, 0.75, 0.23 | 1.05, 0.63, 46 |
| UDP and one sync, 300 x 1 KB | 0.28, 0.21, 0.23 | 0.62, 2.45, 1.92 |

In the last 20 KB run only 114 of 300 coflows were on time. The machine's I/O pressure was raised at
about that time, and seven further runs had no miss; the cause is not established. The latencies are
noisy.

A second series, at a load average of 11 to 22 and with 10 s for UDP, had no miss:

| Run | Flows per CPU-second | p99 |
|---|---|---|
| gRPC, 32 x 1 KB | 1.10, 0.96, 0.88 | 1.70, 1.56, 1.66 |
| gRPC, 32 x 20 KB | 0.92, 0.79, 1.13 | 1.56, 3.11, 3.80 |
| UDP and one sync, 300 x 1 KB | 0.25, 0.22, 0.20 | 1.00, 1.08, 1.94 |

coflow's p99 includes a sync of a disk that other work shared; gRPC's does not. The earlier ratios were
measured on another VM, and the released commit was not run in these series.

Twice gRPC's efficiency is out of reach on this VM while a flow passes through a local daemon. Bare UDP
costs 76 to 90 µs a flow, with one wake-up of the sender. Half of gRPC's cost is 110 to 175 µs, and a
flow needs at least two wake-ups at its sender: the job's, for the request, and the daemon's.

At 7ee51e7, with no further change to the wake-up, alternating on an idle VM (5 s of the fan-in trace, seed
1): 232, 230 and 227 µs a flow, against 374, 393 and 370 for the baseline. The ratio is 0.62.
