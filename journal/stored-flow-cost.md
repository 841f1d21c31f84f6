# The cost of a small stored flow

**Problem.** On 2,000 daemons, the stored coflows of `search` are a tenth of its coflows. They [raised the median VM from 1.5 to 2.2 busy CPUs](search-on-machines.md#the-third-question), and at most 45% of those with deadlines from 100 ms were on time.
Half are fan-outs from the lead to 250 receivers, and half are shuffles from 250 senders to about five.

## Where the time went

Processes on one machine, at 9944feb0: 64 daemons on 8 CPUs and one ext4 disk, with unshaped links. Each trace has one shape, 56 leaves, the flow sizes of `search`, and its rate for each host:
19 fan-out flows, 84 shuffle flows or 345 gathered flows a second. CPU time and wake-ups are from `/proc`, system calls from `perf`, and frames from a build that logged each iteration of the event loop.
All figures are for one flow, summed over its hosts, and include the daemons' background work.

| | Fan-out | Least | Shuffle | Least | Gather |
|---|---|---|---|---|---|
| Sequential one-way trips to the lead's `complete` | 6 | 6 | 6, or 8 with a grant | 6 | 3 |
| Sequential syncs | 3, and a chosen delay | 2 | 3 | 2 | 0 |
| Datagrams | 11.3 | 8 | 2.5 | 2.1 | 2.4 |
| Syncs of the log | 1.3 | 3 without a delay | 0.38 | 0.3 | 0 |
| Wake-ups of event loops | 14.7 | 11 | 2.2 | 2 | 1.8 |
| Wake-ups of the log's thread | 6.3 | 4 for each sync | 1.6 | 4 for each sync | 0 |
| Wake-ups of the store's other threads | 2.1 | 0 | 0.5 | 0 | 0 |
| Wake-ups of jobs | 2.8 | 2 | 0.6 | 0.45 | 0.8 |
| System calls of daemons | 75 | | 14 | | |
| CPU time of event loops, µs | 1,430 to 1,570 | | 250 | | 169 |
| Of the store's threads | 660 | | 140 to 160 | | 2 |
| Of jobs | 190 | | 42 | | 68 |
| Median latency of the coflow, ms | 46 to 49 | | 13 | | 13 |

"Least" is for a design in which each receiver commits its manifest before it reports. The trips are the Offer, the manifest and its acknowledgement, the Report, and the lead's commit and its acknowledgement.
The sender's sync could overlap the Offer. So a fan-out flow cost ten gathered flows, and the stored coflows together as much as all gathers.

| Role, for each fan-out flow | Datagrams sent | Wake-ups of its event loop |
|---|---|---|
| Lead and sender | 1.3 Offer and Data, 1 Status | Shared by the coflow's flows |
| Receiver | 2.4 writes to witnesses, 1 Report, 2.6 Receipts, of which one shares the StatusAck | About 4 for datagrams, 1.6 for Read and Release, 0.8 for syncs, and **4.1 for timers** |
| Witnesses | 2 acknowledgements | 2.4 for datagrams, and 0.7 for syncs and their delay |

Two of those timers only held a frame for 1.3 or 20 ms, for a datagram that never came. The log started two segments a second, each with two syncs and a rename, and each sync checked ten segments.
The VMs' counters show 5.5 datagrams for each stored flow, where these traces give 4.1. Their shuffles need grants, and take long enough for an acknowledgement and for a second Receipt after the release.

## Changes

| Change | Effect by itself |
|---|---|
| No [sync delay](shared-disks.md) at the receivers of a fan-out | The median latency fell from 46 to 25 ms. It costs 2.6 wake-ups of the log's thread and 160 µs a flow on this shared disk |
| The acknowledgement of a fan-out's Offer shares the Report | 0.8 Receipts no longer need a datagram and two timers |
| No sharing delay below 2.5 ms. A receiver of up to four flows of a short coflow sends its Receipts at once | With the last row, timers fell from 4.1 to 0.4 wake-ups, and `Send` returns 40 ms sooner. Fewer Receipts share a datagram, so the total stays at 11 |
| The reply to a `Release` uses a lazy timer | 0.5 to 0.2 wake-ups, included above |
| A small log segment lasts for 4 s, up to 2 MiB | The blob thread fell from 110 to 31 µs a fan-out flow, and `statx` calls from 12 to 6 a sync |
| A shuffle may send one round trip of port time without grants, as a fan-in does | Simulator with 4 ms: 200 grants to 0, for 200 flows of 10 KB |
| The Receipts of a wide short coflow wait four commit latencies longer for its release | Simulator with 4 ms, and a release after 30 ms: one Receipt a flow instead of two |

All of them together, in three alternating runs of the same traces:

| | Fan-out, before | After | Shuffle, before | After |
|---|---|---|---|---|
| Median latency, ms | 48, 43, 41 | 21, 19, 20 | 14, 14, 13 | 13, 12, 14 |
| 99th percentile, ms | 114, 95, 105 | 40, 41, 38 | 36, 37, 29 | 26, 27, 38 |
| CPU time a flow, µs | 2,150, 2,060, 1,960 | 1,880, 1,720, 1,720 | 399, 410, 362 | 380, 352, 357 |
| Wake-ups a flow | 26, 28, 27 | 24, 24, 24 | 5.1, 5.1, 5.2 | 4.9, 4.9, 4.9 |

In the simulator at 100 Mbps, `fanin`, `mixed` and `crossed` with `--api stored` on 64 hosts moved by at most 0.2 points.

`crossed` on 96 daemons that share one disk and 8 CPUs is the case for which the sync delay was built. Percent on time for seeds 5 and 6, which differ by less than the machine's noise:

| With the delay | Without | At most an eighth of the time left | Only above a queue of timeout / 32 |
|---|---|---|---|
| 58, 18 | 56, 28 | 57, 42 | 56, 38 |

## What stands in the way

- **A fan-out needs three syncs and four datagrams of witnesses for each flow.** The lead knows every attempt, so its success could carry the manifests, and the receivers could commit theirs lazily.
  That would remove one round trip and about 40% of the cost. But it needs a new recovery for a receiver that loses its disk in between, so it needs a model and campaigns of its own.
- **A stored coflow has no replicas.** It waits for the slowest of 250 hosts, whose sync is a chain of at least five wake-ups. For a shuffle, the receiver could give a slow sender's second copy to another host. A fan-out needs the slow receiver's own disk.
