# Several cores for one node

**Problem.** A node had one event loop, one receive thread and one send thread. The receive thread started even on one CPU and took 45% of it, and three CPUs carried no more than one.
The targets were 99.9% on time at 2,000 gathers a second of the search traffic on four cores, and 2.5 times one core's flows on three.

Figures are from `data_path_bench`, with embedded nodes as processes of one VM, built with `-O2` and no link-time optimization. Other jobs kept its load average at 50 to 200 on 32 vCPUs, which made one binary's
cost vary by a factor of two. So variants alternated, and only rows of one table can be compared. "Real-time" runs used `chrt --rr 1`; see [the scheduler](#the-scheduler).

## Roofline

That traffic is 500,000 flows and 2.3 GB a second. The minimal program needs 1.8 to 2.8 µs for a flow of 5 KB, and so 0.9 to 1.4 cores. A profile of one core at 5 KB divided coflow's time like this:

| Work | Share | Can be partitioned by peer |
|---|---|---|
| Receive calls, and the cipher | 45% | Yes |
| Copies, checksums, and the core's work for each further datagram of a reply | About 10% | Yes, if something reassembles replies without the gather's state |
| Sends, with the wake-ups of the shards that loopback charges to them | About 8% | Any thread can do them |
| The core's work for each reply and gather, and the job's callbacks | About 37% | No |

So Amdahl's law allows 2.7 times at 5 KB, and three cores reach 2.5 only if the threads add under 20% to the total. For the search traffic the serial share is about 45%, since half of its replies fit in one datagram.

## Options

| Partition | Verdict |
|---|---|
| By gather, as separate nodes in one process (`--aggregators 3`) | It scales best; see the results. But it has no shared plan, outlier table or shedder. The key of a gather is encrypted, so the kernel could steer by it only with a port for each loop, which changes the wire and splits each peer's sequence numbers. The callbacks would stay serial |
| **By peer** | Chosen. A classic BPF program selects the socket by the host id in the envelope. Nothing changes on the wire, and there is still one planner |
| Several threads on one socket | Not built. It reorders a peer's datagrams, which opens gaps in the replay window and splits replies |

The partitions need no state of the protocol, because a `ReplyFrame` followed by the payloads of its `DataFrame`s is again a valid datagram. `ReplyMerger` builds that in the buffer that the job will get.
The core has no second path for it: it accepts several sequence numbers, and skips a copy and a checksum. The simulator does not merge, so a property test checks that the merger's output tells the core the same as its input.

The sockets of the partitions open with the node, because the kernel gives a closed socket's index to the last one, and the send socket can be replaced at any time. Changing the program takes 20 to 80 µs.

## Changes

Thousand flows a second, unless stated.

| Change | What it gains by itself |
|---|---|
| No thread on one CPU | About 190 to 220 at 5 KB, and 55 to 64 at 20 KB. These runs did not alternate, and the second also has the [socket's pacer](socket-overflow.md) |
| Merging, on one core | 229 (206 to 238) to 234 (225 to 244) at 5 KB, a tie. 79 (68 to 82) to 89 (85 to 91) at 20 KB. Nine real-time runs each |
| The datagrams of a reply have one size | Above 16 KiB a longer offset made three sizes, and so three sends and three receives. It was not timed by itself; with it, a shard's 20 KB took 31 to 33 µs, against 39 to 41 without real-time priority |
| One thread waits for events, and the others are parked until a datagram has waited 200 µs | With all of them in `epoll_wait`, sleeps and wake-ups were 40% of the threads' time. Parked, they switch about a third as often, and that is 6% |
| A thread holds an incomplete reply for 300 µs | 94.5% to 99.9% of the replies of 20 KB are merged. No measurable gain in flows |
| The loop runs a waiting task unless it is saturated | 111 to 122 at 20 KB, in one run. Helping while saturated lost: 343 to 240 on the search traffic, in one run |
| The CPU meter counts the threads' time | The socket's pacer had followed the loop alone, and overflowed the partitions: 200 to 500 drops in a run at 20 KB, and none since. That change was measured together with real-time priority and replies of one size |
| The node leaves the callbacks' thread | Search traffic in a closed loop, six real-time runs: 296 (249 to 308) to 319 (281 to 352) on four CPUs, and a tie on three. With work in the callbacks, see below |

## Results

**Both targets are missed.** Commit 43401135 and a Release build of 0.6.0 alternated on 16 CPUs, with 12 shard hosts and seeds 31 to 33, at a load average of 130 to 145. Each cell is the median and the range of three runs of 1 s.

| Figure | 0.6.0, real-time | Now, real-time | 0.6.0, normal | Now, normal |
|---|---|---|---|---|
| Search at 1,000 a second on four CPUs: % on time | 90 (89 to 91) | 100 in each | 72 (63 to 100) | 100 (99.9 to 100) |
| At 2,000 a second | 37 (25 to 38) | **63** (41 to 72) | 36 (34 to 39) | **65** (53 to 71) |
| Thousand flows a second at 5 KB, one CPU | 138 (126 to 148) | 155 (146 to 286) | 157 (134 to 196) | 263 (185 to 296) |
| Three CPUs | 218 (215 to 305) | 454 (393 to 580) | 183 (166 to 263) | 392 (365 to 408) |
| At 20 KB, one CPU | 40 (37 to 42) | 71 (59 to 104) | 60 (36 to 68) | 70 (60 to 82) |
| Three CPUs | 84 (63 to 85) | 139 (116 to 156) | 93 (86 to 115) | **75** (73 to 77) |

In the last cell the node used only 1.1 cores. That is a regression, and is undiagnosed. I guessed that the threads had not started, but in two more runs they had. Each waited for a CPU for 11% to 35% of the time, most gathers were sent in batches,
and the sockets dropped about 30 packets. The bytes that the socket's pacer allows in flight may be too few to cover those waits.

`chrt --rr 1 measure_cores.sh`, on seeds 21 to 23:

| Thousand flows a second | Minimal, one CPU | One CPU | Three CPUs | Three separate nodes |
|---|---|---|---|---|
| 5 KB | 369 (346 to 431) | 223 (214 to 285) | 478 (437 to 531), or 2.1 times | 564 (518 to 584), or 2.5 times |
| 20 KB | 148 (98 to 161) | 89 (66 to 103) | 165 (141 to 167), or 1.9 times | 232 (189 to 248), or 2.6 times |

So the partition by gather scales better, by 18% and 40%, and one core has 60% of the minimal program's rate. The price of the one plan is a hand-off between cores for each reply.
In those runs the search traffic had 100% on time at 1,000 gathers a second, 100%, 100% and 95% at 1,500, and 65% to 84% at 2,000, on 2.5 to 2.8 cores. The planner's thread is the limit there.
With 2 µs of work in each callback and replies of 2 KB, three CPUs carry 327 (326 to 342) and four 377 (372 to 378), which is nearly all that the callbacks' own thread allows.

## Not kept

| Variant | Result |
|---|---|
| Decrypting straight into the reply's buffer (`lab/experiments/decrypt-into-reply.patch`) | A microbenchmark promised 10 to 100 ns for each datagram. In nine runs it had 84 (82 to 89) against 89 (85 to 91) at 20 KB, and tied at 5 KB |
| A thread spins for 40 µs before it sleeps | It won three of four single runs at normal priority, and none at real-time priority. It also burns a cgroup's quota |
| Prefetching the next reply before a callback | Within the noise |

## When threads start

The rules of [the earlier threads](io-threads.md) stayed, with three corrections.

- Any gather above 3 MB counted as a loop that was behind. In a cluster of 100 hosts that led 1.5 gathers a second each, 43 started their threads within 5 s. The load must now last for 20 ms, and none does.
- The saturation meter subtracted the CPU clocks of different threads of an embedded node.
- Large replies counted as a bulk flow, and waited 500 ms for their threads.

The node's own thread first started at 80% of a core. At 704 gathers a second that added 0.4 cores and gained nothing, because a loop with spare time fills it with shorter iterations. It now needs 97% for 50 ms.

## The scheduler

I first took a loss of half of the throughput for a fault of the design. `schedstat` showed that each thread waited 30% to 45% of the time for a CPU, even when pinned to its own. A thread that wakes up waits
for the slice of whatever runs there, about 340 µs on average here, however low that program's priority is. A single saturated loop never sleeps, and so never pays that. On a host whose other CPUs are
busy, the threads therefore gain much less than on an idle one.

## Open

- A lead that has fallen behind spends a third of the planner's time on the plans and checks of gathers that wait, so an overload sustains itself.
- The CPU meter charges by bytes and datagrams, but the planner's time now depends mostly on the number of replies.
- A reply above 256 KiB, or one whose first grant was too small, is still copied and verified by the loop. So are replies of one datagram.
- One peer is read by one thread at a time. A stored flow of 1.5 GiB ran at 4.5 to 5.3 Gbit/s, against 4.3 to 5.9 in 0.6.0.
- Nothing was measured with a real network card, whose receive offload may merge less than loopback does.
