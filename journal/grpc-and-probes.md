# gRPC, bare UDP and TLS as peers

**Problem.** CPU and latency figures need a reference from the same run: gRPC for what a search
system uses today, bare UDP with one sync for the floor, and TCP with TLS for bulk.

## Choices

- **gRPC pulls.** The aggregator's unary call is both the request and the flow, which is gRPC's
  cheapest form. coflow pays for a separate request that carries the spec, and for a sync that gRPC
  does not do. Each sender has its own daemon, so nothing is batched across senders.
- **Completion queues, not callbacks**, so that handlers run on the polling thread. Retries,
  channelz, the BDP probe and compression are off. The callback API was not measured.
- **Abseil's deadlock detection is off.** Debian's build has it on: a profile put 3.7% of gRPC's CPU
  in the lock graph, and 4.6% more in the mutex library.
- **Issuing threads.** The first version made all 32 calls of a round from one thread. That took
  about 2 ms, and at 300 rounds/s a busy machine pushed its p50 to 217 ms, which flattered coflow
  (p99 ratio 0.13). Each queue's thread now makes its own calls, the rate is 150 rounds/s, and the
  better of 1 and 4 queues counts. With 1, 2, 4 and 8 queues: 4,378, 4,185, 3,792 and 3,227 flows
  per CPU-second, and a p50 of 10.8, 6.0, 4.5 and 6.8 ms (busy machine).

## First figures

Processes on one 32-core machine, at a load average of 80 to 130 from other work; one run each.
They show that the comparisons work, and settle no target.

| Run | Peer | coflow |
|---|---|---|
| gRPC, 32 x 1 KB: flows per CPU-second; p99 | 4,444; 16 ms | 3,773; 22 ms |
| gRPC, 32 x 20 KB | 3,282; 13 ms | 2,327; 52 ms |
| UDP and one sync, 300 x 1 KB: p50; p99 | 14.9; 23.7 ms | 14.6; 45.6 ms |
| 1 GiB, TLS: Gbit/s; CPU ns per byte | 1.6; 5.9 | 5.7; 4.5 |

A 1 KB flow costs gRPC 225 µs of CPU. It costs coflow 265 µs: 85 in the clients and 180 in the
daemons. The bare UDP fan-in costs 71 µs per flow, so twice gRPC's efficiency would leave about
40 µs for everything that coflow adds to one request and one reply.

On a nearly idle machine, earlier: bare UDP had a p50 of 9.3 ms and a p99 of 10.7 ms. Three TLS
runs in a row gave 2.5, 5.5 and 5.6 Gbit/s at 4.3, 2.5 and 2.6 ns per byte. The first run of a
series is slow, probably from the virtual machine's first touch of page-cache memory, so the single
TLS run in the table understates TLS. The script compares medians of three.

## Alternating runs at d0e9f70

Three runs each (3 s for gRPC, 8 s for UDP) on a 32-core VM that ran nothing else; every fan-in was on
time. This commit precedes the changes in [bulk-throughput.md](bulk-throughput.md).

| Run | Flows per CPU-second | p50, ms | p99, ms |
|---|---|---|---|
| 32 x 1 KB, gRPC, 1 queue | 2,799, 3,360, 2,935 | 4.5, 4.1, 4.4 | 5.7, 5.6, 5.7 |
| gRPC, 4 queues | 2,364, 2,354, 2,376 | 3.1, 3.2, 3.2 | 5.0, 5.7, 6.9 |
| coflow | 2,718, 2,697, 2,946 | 2.4, 2.5, 2.2 | 3.3, 4.3, 3.0 |
| 32 x 20 KB, gRPC, 1 queue | 3,293, 2,914, 2,724 | 3.8, 4.3, 4.9 | 5.4, 5.7, 10.1 |
| gRPC, 4 queues | 2,354, 2,248, 1,824 | 3.0, 3.1, 4.3 | 4.7, 4.9, 11.5 |
| coflow | 2,060, 2,094, 1,737 | 4.3, 4.2, 5.0 | 6.0, 5.5, 11.2 |
| 300 x 1 KB, UDP and one sync | 14,490, 14,400, 17,650 | 7.6, 7.6, 6.2 | 10.3, 10.8, 7.9 |
| coflow | 2,593, 2,469, 3,028 | 10.5, 11.4, 8.9 | 24.2, 22.7, 10.6 |

For 2 GiB, TLS gave 2.0, 5.9 and 6.2 Gbit/s at 5.08, 2.37 and 2.25 ns per byte; coflow gave 5.0, 4.9 and
4.6 Gbit/s at 4.13, 4.12 and 4.21.
