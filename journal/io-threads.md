# Offloads and I/O threads

These two threads have been replaced by [partitions](several-cores.md).

## Problem

The protocol runs on one thread. A busy host needs more than one core for sockets and the cipher, but
most hosts are nearly idle, and there a hand-off between threads costs more than the work.

All figures are from processes on one machine: `lab/benchmarks/net/link_bench.cc`, two event loops over
loopback, 1,439-byte plaintexts, a window of 1,024, and 3 alternating runs of 0.5 s. The 32-core VM had a
load average of 20 to 36 from other builds, so compare rows and do not trust absolute values. CPU is
the sum of both sides. "Work" is a spin loop that stands for the protocol's cost per datagram and side.

## Offloads, without threads

| | Gbit/s | CPU per datagram |
|---|---|---|
| `sendmmsg` and `recvmmsg` alone | 1.6-2.0 | 8.8-10.5 µs |
| + GSO | 5.6-7.8 | 2.8-3.6 µs |
| + GRO | 17.7-24.2 | 0.9-1.2 µs |

Datagrams are committed back to back in one buffer and sealed in place, so a GSO run is one `iovec`.

## Threads

One thread can take over receiving and one sending. Either the event loop or the thread owns a
direction, never both, so nothing is reordered (0 in every run).

| Work | Threads | Gbit/s | CPU per datagram | Event loop: sender / receiver |
|---|---|---|---|---|
| 0 | none | 17.7-24.2 | 0.9-1.2 µs | 0.48-0.65 / 0.46-0.52 µs |
| 0 | both | 14.7-16.0 | 1.6-1.8 µs | 0.19-0.29 / 0.16-0.23 µs |
| 500 ns | none | 9.1-10.1 | 2.2-2.4 µs | 1.15-1.25 / 1.02-1.14 µs |
| 500 ns | receive | 8.1-8.3 | 3.0-3.2 µs | 1.33-1.41 / 0.86-0.92 µs |
| 500 ns | both | 12.8-13.1 | 2.8-3.1 µs | 0.86-0.89 / 0.78-0.81 µs |
| 1 µs, no GSO | none | 1.6 | 11.5-11.6 µs | 7.1-7.4 / 4.2-4.5 µs |
| 1 µs, no GSO | both | 1.6-1.7 | 12.6-13.3 µs | 1.9-2.0 / 4.3-4.5 µs |

I expected threads to win whenever the link was busy. They add 30% to 70% of CPU to a GSO flow, probably
because every byte crosses between cores, and they lower throughput when the event loop has nothing else
to do. They pay only when the loop is the bottleneck.

## When a thread starts

1. First rule: when the direction's estimated cost exceeds a quarter of a core over 10 ms. The estimate
   uses counts, because elapsed time includes preemption and would start threads in hundreds of daemons
   on an oversubscribed machine. It had a bug: it counted GSO runs even with GSO off, so the send
   thread never started in the case that needs it most (sender loop 6.9-7.5 µs; 1.9-2.0 after the fix).
2. Final rule: the same, and the event loop's thread used 80% of a core. The thread stays until the
   estimate has been low for 50 ms. With a window of 88, which leaves the loops partly idle, the CPU is
   now the same with threads allowed (1.7-1.9 µs) and forbidden (1.8-1.9 µs). With 500 ns of work the
   gain remains: 11.3-13.3 against 8.8-9.7 Gbit/s.

Sending is not sharded over several threads, so a host that cannot use GSO is limited to one thread's
system calls: about 145,000 datagrams a second here, where loopback also charges the sender for delivery.

## One bulk flow between two daemons

A 2 GiB file, source and data directories in tmpfs, timed around `coflow send`; load average 40 to 80.
This is the first version of the protocol core.

| Settings | Gbit/s | CPU seconds: receiver / sender |
|---|---|---|
| Defaults (1 run, under `perf`) | 1.6 | 7.2 / 4.5 |
| 2 MiB port buffer, no threads | 4.5-4.9 | 4.1-4.5 / 2.7-2.9 |
| 2 MiB port buffer, threads | 5.1-5.6 | 4.8-5.1 / 3.4-3.8 |

This misses 9.5 Gbit/s, and the link is not the limit. With the defaults the grant window allowed about
41 datagrams per wake-up; the link alone also stops at 6 Gbit/s with a window of 88. With the larger
window, one `pread` per datagram was over a third of the sender's samples, and the copy into reassembly
chunks a fifth of the receiver's.

The rule for starting a thread has since changed for [bulk flows](bulk-throughput.md) and for a
[preempted loop](direct-log-writes.md).
