# The lead's data path

**Problem.** One aggregator core carried under half of the flows of a minimal encrypted program, and an aggregator at two thirds of a 10 Gbps link missed a third of its gathers.
Each reply of several datagrams had a transfer, a timer, a buffer and three allocations, and each datagram converted its bytes to port time three times.

Real figures are from `data_path_bench`, with embedded nodes as processes of one machine. Unless stated, they ran on 8 CPUs of a busy VM, so ratios under 1.3 are ties.

## Changes

| Change | What it gains by itself |
|---|---|
| A reply that is granted whole is copied into the gather's arena, and gets a transfer only if it is reordered or overdue. The port sums arrivals, and converts them once in each Poll | At 350 gathers a second, one run: 13.99 to 13.78 µs a flow at the aggregator, which is **no measurable gain**. The allocations of 400 replies are now under 50, plus one for each 100 KB |
| A request frame also covers the bytes that the port drains while its replies are spread out, and keeps one host's shards together | At 704 a second, one run: 22,000 to 14,500 datagrams, and 11.1 to 8.9 µs a flow. That run also had the first two variants below. In the simulator it costs drops |
| A check visits only the unfinished shards. A reply prefetches its shard, and does not read its list of replicas | Not measured apart. Those functions were 6% of a profile |

I expected the transfers to be the largest cost. But the profile is flat: at 500 gathers a second, sends take 19%, receives 19%, the cipher 5%, and no function of ours over 2%.

A direct reply counts as unannounced until its last byte, which keeps it out of the transfers' accounting. `fanin` changed by -0.2 on seeds 1 and 2, and by 0.0 on seeds 3 to 6.

## Results

The median and the range of three alternating runs, seeds 21 to 23. 0.6.0 is a Release build, and the others are `-O2` without link-time optimization. *Now* is commit 5ad609b2, which also has
[cheaper shards](run-to-completion.md) and datagrams that are shared by peer. The sharing probably explains most of the gain at 1 KB, where one host has 36 shards of a gather.

| Figure | Minimal | 0.6.0 | Now | Target |
|---|---|---|---|---|
| 704 gathers a second: on time, % | 100 | 80 (77 to 99.9) | 100 in each run of 1.2 s | 99.9 |
| There: p99, ms | 9 (6 to 10) | 250 (125 to 270) | **112** (93 to 231) | 30 |
| There: cores | 0.46 | 1.62 (1.56 to 1.82) | **1.39** (1.11 to 1.55) | 1.2 |
| There: MiB | 17 | 43 | 38 (38 to 47) | 256 |
| Thousand flows a second on one core, 1 KB (`--hosts 7`) | 1,082 | 350 (324 to 357) | **748** (685 to 834) | Near minimal |
| 5 KB | 381 | 195 (189 to 223) | **211** (202 to 259) | |
| 20 KB | 182 | 66 (66 to 72) | **65** (60 to 67) | |

The aggregator has little to spare. With two CPUs, and builds on the others, an earlier commit with these frames had 58% on time at 704 a second, and 74% to 77% at 500.

Simulator, `aggregator` on 400 hosts behind a 128 KiB port with a Poll every 300 µs, for 1 s; the median and the worst of seeds 31 to 33:

| Version | On time, % | Dropped, % |
|---|---|---|
| 0.6.0 | 77.2, 71.9 | 9.0, 9.1 |
| Before these changes | 89.9, 89.5 | 1.7, 3.5 |
| Now | 92.5, 90.3 | 3.4, 4.3 |

The target of half of 0.6.0's misses with no more drops was already met. Larger frames double the drops, because the spread that sizes them includes the replies' wait in the socket.

## Where the latency goes

400 hosts that all lead, 400 gathers a second, MTU 9000, on 32 vCPUs that ran nothing else. Three runs, with only the first change and before the cheaper shards:

| Variant | p50, ms | p99, ms |
|---|---|---|
| Minimal | 2.3, 2.2, 2.2 | 7, 5, 5 |
| Coflow with `link_mbps` 1,000,000 and a 4 MiB buffer, so with hardly any pacing | 8.3, 6.3, 5.1 | 33, 21, 16 |
| Coflow at 10 Gbps and 128 KiB | 11.3, 7.6, 6.0 | 114, 36, 43 |
| The window covers the mean network delay, and follows its deviation during the gather | 7.3, 7.8, 6.2 | 38, 72, 31 |
| That, with larger frames and reservations up to 1 ms ahead | 9.5, 7.1, 5.9 | 50, 48, 26 |
| That, with 1 ms of credit in the pacer | 8.8, 11.0, 6.9 | 63, 78, 29 |

I had blamed the sample and the reply window for the median. They explain only a quarter of the gap. The rest remains without pacing, and is presumably CPU time: a flow cost 134 to 148 µs
against the minimal program's 69, and that kept half of the machine busy. Pacing does explain over half of the p99. The largest gathers need 4 ms on the link, and twice that with their headroom.

## Not kept

`lab/experiments/lead-pacing.patch` has these variants. The simulator's figures are of one seed.

| Variant | Result |
|---|---|
| The window covers the mean network delay | Within the noise above. In the simulator, with jitter, p99 falls from 15.8 to 14.3 ms. On a saturated lead, proven losses rose from 440 to 1,170, probably in its socket |
| The deviation is read during the gather, and reservations go up to 1 ms ahead | Drops with jitter rise from 0.08% to 0.15%, and p99 from 14.3 to 17.7 ms |
| Credit in the pacer after a late Poll | 50 µs: 90.4% to 91.6% on time with a Poll every 300 µs, but 1.7% to 2.6% drops. 1 ms gained nothing measurable on processes. Reservations already go one wake-up ahead |
| A third of the headroom | Twice the drops, and a longer p99 in the simulator |
| Held requests are never released | 53% to 55% on time on a saturated lead |

## Open

- The receive thread starts even on one CPU, and then takes over 40% of it. That may hide the gain at 5 and 20 KB.
- Second grants to released requests, and the samples of gathers that are then demoted, make a saturated lead slower still.
- A check still visits the held shards, and each iteration with a reply plans the port again while it has at most 8 coflows.
