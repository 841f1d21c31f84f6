# The cost of an iteration, and batches by peer

## Problem

A hand-written epoll program with TLS carried 7 to 17 times as many gathers of 2 KB replies as 0.6.0. It puts everything that it has for a peer into one send, and without
that it loses six sevenths of its capacity. In 0.6.0 a request or a reply always ended its datagram, so a shard that had fallen behind still made one send for each call.

On a cold shard, `strace` showed seven system calls for a call: the wait, the receive, the send, two `epoll_ctl` around the handler, and two `timerfd_settime`. The profile was flat.

Unless stated, the figures are from processes on one VM whose other CPUs ran compilers, at a load average of 60 to 400. One binary's cost for a flow varied from 80 to 130 µs between runs.
So variants ran at the same time on the same CPUs, or are compared by their share of a profile.

## Coalescing

| Option | Verdict |
|---|---|
| Segmentation offload alone, with no change of the wire | A run needs equal sizes, and each datagram still costs a cipher call and a pass through the receiver's stack. Not built |
| A length in every frame with a payload | Every sender and decoder of such a frame changes, and needs a second form for 0.6.0. Not built |
| Parts: a datagram is several would-be datagrams, each with a header of 3 bytes | Chosen. A single part is the old format, and only the transmitter and `DecodeFrames` know about parts |

The transmitter keeps the parts of one Poll in one buffer, and writes them out by peer, so that full datagrams for a peer are adjacent and can share an offload call. Any other datagram
flushes them first, so the order for a peer never changes. Nothing waits beyond its Poll.

Two consequences were found by reading, before any run.

- **A path that drops large datagrams.** Only the repeated loss of a reply of over 256 bytes starts a test of the path MTU. Small replies that are always coalesced into a large datagram
  would never pass. So a datagram grows beyond 1,280 bytes only if it has such a reply. Requests therefore share datagrams only three or four at a time.
- **The CPU meter.** It divides the loop's time by bytes and datagrams, and plans count a datagram for each flow. With five replies in a datagram, a saturated lead would have planned
  with a fraction of its capacity. Both ports count parts as datagrams instead.

In the simulator, with 32 shards, 2 KB replies and a poll every 200 µs, one gather takes two datagrams for each flow, and 12 concurrent ones under 0.75. `GatherBatchingTest` guards both counts.

The simulator's `fanin` and `compute` are unchanged: the medians of three seeds are 93.5% and 96.0% (95.8% before), and the worst 91.4% and 95.6%.

Coalescing gains nothing by itself on an embedded shard, which in 0.6.0 ran a Poll after each answer. It needs the answers of a batch to share one Poll.

## Capacity: no gain

`compare_capacity.py` on a quiet machine, with embedded nodes: gathers a second with 99% within 50 ms, as the median and range of three alternating runs. The aggregator has two CPUs and the shards four.
The systems ran at the same time on separate CPUs, and gRPC ran only beside the new version. That version also has the shard's and the aggregator's changes up to bd3405e6.

| Shards and reply | 0.6.0 | New | TLS program | New / TLS | Target | gRPC, see below |
|---|---|---|---|---|---|---|
| 32, 2 KB | 2,071 (1,842-2,197) | 1,953 (1,544-2,071) | 21,210 (20,000-21,210) | 9% | 50% | 259 (182-275) |
| 32, 20 KB | 1,250 (1,111-1,491) | 1,179 (1,179-1,581) | 2,779 (2,620-2,947) | 42% | 100% | 166 (147-236) |
| 200, 2 KB | 195 (184-233) | 184 (184-247) | 4,048 (3,599-4,552) | 5% | 50% | 16 (15-20) |
| 200, 20 KB | 111 (93-118) | 74 (74-105) | 419 (395-471) | 18% | 100% | 9 (8-12) |

Every target is missed. The last row may be a regression, and is undiagnosed. The gRPC column must not be quoted: an earlier harness, with tcmalloc, measured 1,242, 83 and 55 for the
first, third and fourth rows. Against those, coflow has 1.3 to 2.2 times gRPC's capacity, and the targets are 3 and 5.

Batches hardly form. At its capacity a shard still spends 42 to 60 µs on a flow of 2 KB, and the TLS program's 3. Single runs on the busy machine showed why:

- **The shedder acts before the batches grow.** The TLS program reaches its capacity with saturated CPUs and a standing queue, which is its batch. With 32 shards and 4,000 to 9,000 gathers a second,
  coflow shed 29% to 68% of them while its shards used 1.6 to 2.3 of their four CPUs. At most 43% of the lead's control datagrams were saved, and it received at least 0.69 datagrams for each request.
- **The lead seldom has two gathers in one iteration.** A caller that finds the node free sends its gather's requests itself, and the send thread lets the loop keep up with single datagrams. The shards pay for that.
  With `io_threads = 0`, the lead saved 17% to 43% of its datagrams, against 5% to 14%.
- **Relays are not the cause.** With a request for each shard, which needs no relay, 200 shards completed about as many gathers.

The next step is therefore a policy, not a format. A lead could hold a new gather's requests while earlier ones to the same hosts are unanswered, for a small share of its timeout.
The shedder would also have to tell a queue that makes the work cheaper from one that does not. Neither was built.

## A cold iteration

| Change | Gain by itself |
|---|---|
| `Node::PollAfterMessages` skips the layers of stored coflows after input that only concerns gathers | Their share of a shard's `coflowd` fell from 5.4% to 2.5%. None without a data directory |
| The outliers are in a hash table, not a B-tree | In an overloaded cluster of 200 shards, the tree's look-up was the first line of the shards' profile, at 3.7% to 3.9%. The table's functions now take about 2% |
| A loop that has slept for 500 µs prefetches its 25 KB of state; a send initializes only the headers that it uses; a receive takes no mutex | Together -10%, -7%, -3% and +2% of an embedded shard's CPU time in four paired runs, and a tie in three others |

The layers of stored coflows sample some state without an event, such as whether the host has queries. A complete list of their inputs would be fragile. So they still run after any timer,
any Pong, while a port has demands, and in the first iteration after 20 ms. The simulator takes the same path, so the campaigns cover it.

## Wrong guesses

- **Clock reads.** An iteration reads the clock about ten times, and once more for each datagram. The vDSO is 1% of a cold shard's time, and most of that is the cache miss of the first read.
  One read for a run of datagrams would save little, and a stale time affects the bounds on deadlines. It was not done.
- **The timer belongs to the runtime.** The two `timerfd_settime` came from the call's acknowledgement time, which the runtime cannot know to be unlikely. The call server now sets none for a fast service.
- **`reload` takes 10 to 20 ms.** That had been fixed. With 2,000 hosts, applying the file takes about 0.5 ms. Its iteration took 1 to 2 ms under a profiler, with a burst of handshakes to
  1,999 absent hosts. A cluster of live hosts was not measured.
