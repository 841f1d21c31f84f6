# The simulator's speed

Times are of the simulator on a shared 32-vCPU AMD EPYC VM. Other load changed the time of one run by
up to 1.7 times, so the variants in a row ran at the same time, once, unless stated.

## Problem

10 s of rialto (8.8 million flows, 114 million datagrams) must take under 5 minutes. It took 446 to
770 s, and 3.6 GB. Two excerpts served for profiling: 0.5 s of the queries, and the 20 GB shuffle.

The queries' profile is flat: no function above 5%, and mostly cache misses in the tables of 2,000
hosts. No local change could give the missing factor. With both shuffles, 21% went to two checksums
that inlined XXH3 for SSE2 instead of calling the library's dispatch.

## Shards

Hosts interact only through datagrams, which take at least half the RTT. So 16 groups of hosts, each
with its own event queue, job and ledger, run for 25 µs and then exchange datagrams. The harness could
already replay a part of a trace and merge ledgers, for runs on separate machines.

- The order of simultaneous events depends on the division, so the shard count comes from the
  workload and never from the machine. With 16 shards the queries' p99 latency moved from 10.204 to
  10.198 ms.
- A job's spec reaches its senders in no time, which a round cannot carry. Specs are created before
  the round in which their coflow starts.
- A thread takes its own shards first and then any that are left, so a round does not wait for a
  thread without a core. It still waits for one that is descheduled inside a shard.
- Faults and central policies act on several hosts at once, and keep one shard. So do sparse
  workloads. The threshold of 25 datagrams a round is an estimate, not a measured crossover.

| Wall time | Before | Checksum dispatch, 1 shard | 16 shards, 1 thread | 2 threads | 8 threads (run afterwards) |
|---|---|---|---|---|---|
| Queries | 10.0 s | 11.8 s | 10.7 s | 7.2 s | 3.9 s |
| Shuffle | 48.5 s | 43.1 s | 43.5 s | 26.4 s | 6.2 s |

## Event queue

The timing wheel had nanosecond slots, so a datagram's event cascaded through three levels: 10% of
the profile. It now has ticks of 4 µs, sorts a tick's events and prefetches their targets.

| CPU time, 1 thread | Before | Ticks | And a prefetch of each datagram's bytes |
|---|---|---|---|
| Queries | 17.5 s | 16.3 s | 16.9 s |
| Shuffle | 47.9 s | 42.2 s | 43.3 s |

The datagram prefetch was dropped. The second and third columns also include other changes to the
protocol, which moved the event count by under 0.1%.

## Allocator

| 10 s of rialto, 2 threads, a load average of about 30 | Wall | CPU | Memory |
|---|---|---|---|
| glibc | 430 s | 742 s | 3.6 GB |
| glibc, with huge pages in every arena | 431 s | 747 s | 3.7 GB |
| mimalloc, with huge pages (chosen) | 350 s | 610 s | 1.3 GB |

The memory was fragmentation by page-aligned chunks, as guessed: the shuffle needs 1.6 GB with glibc,
0.8 GB with mimalloc and 0.65 GB with tcmalloc. tcmalloc, which the daemon uses, was also the fastest
on the excerpts (queries: 10.4 s of CPU, mimalloc 11.0 s, glibc 12.3 s). But it takes 1,000 page faults
to start, which would double the time of every other `coflow` command.

## Result

10 s of rialto, at load averages of 37 to 58. The new runs include other changes to the protocol, and
all four printed the same bytes. The old run overlapped the last three.

| Version | Wall | CPU | Memory |
|---|---|---|---|
| Before | 594 s | 526 s | 3.6 GB |
| 8 threads, three runs | 146, 182 and 106 s | 720, 709 and 671 s | 1.5 GB |
| 2 threads | 229 s | 402 s | 1.3 GB |

With 8 threads over a quarter of the CPU time is spinning between rounds, so the default stops there.
Two cores meet the limit without much margin: an earlier build took 350 s when the machine was slower.
