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
