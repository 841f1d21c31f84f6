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

## Wide coflows on slow machines

On 2,000 daemons, gathers had 97% on time alone and 90% in `search`. Disks and shedding were not the cause: a packet costs a VM about 115 µs, and stored coflows sent 2.7 Receipts for each flow, in bursts.

I counted the datagrams by their frames in the simulator, with the stored coflows of `search` on 504 hosts, a round trip of 3 ms, syncs of 2 ms and no shedding. *Noisy* is `jitter_us=1500`, `max_wake_up_delay_us=12000`, `datagram_cpu_us=30`,
`max_steal_share=0.5`, `steal_period_us=10000` and `hosts_per_vm=8`. About 40% of the coflows then miss. *Saturated* has half the wake-up delay, no stolen time, and eight hosts with `slow_cpu_factor=45`.

**A saturated host got three times its normal traffic,** and over half of the excess was Pings, Pongs and port probes. The [limits for each peer](probe-intervals.md) do not help, because each of 250 hosts has one flow to it, and sends about 12 datagrams for that.
The lead also repeated each miss as a demotion, 30 times a second for 2 s, although no sender was left that P3 could concern.

| Change | Datagrams that it saves, noisy |
|---|---|
| The release of a missed coflow sends no second Receipt | 0.4 for any flow |
| A miss near the deadline is no demotion. Retries of a wide coflow double without the cap of 40 ms, and polls are spread over 2 ms for each host. Later rounds of a port search wait for a sixteenth of the fleet interval | Few, but with the first row 12.2 fell to 5.4 at a saturated host |
| Receivers request absent Offers until the deadline, and acknowledge none. The spec says that every sender is listed, because otherwise only the sender can notice a loss | 0.95 for a shuffle's flow |
| The lead tells each sender of a miss, once, in place of its receivers | 0.3 for a shuffle's flow |
| The acknowledgement of a fan-out waits up to three retransmission timeouts for its Report, and the lead's repeated Offer recovers a lost Report | 0.15 Receipts, and 0.5 queries and responses |
| A committed sealed manifest is the record that the `Read` of a miss needs ([K1705](bugs/bug-1705-delivered-flow-missing-after-crash.md)) | 1.1 for a fan-out's flow, and 0.9 wake-ups for syncs |
| A synced receiver does not respond to a miss | 0.35 for a fan-out's flow |
| Beside gathers, a fan-out's success waits up to 0.25 s for its release | 0.45 for a fan-out's flow |
| Beside gathers, Receipts and misses leave at 4 a millisecond | None. Its effect on machines was not measured by itself |

An independent test then showed that a short outage made such coflows miss ([K2070](bugs/bug-2070-wide-coflow-misses-after-lost-list.md), [K2071](bugs/bug-2071-unlisted-sender-never-repeats.md), [K2072](bugs/bug-2072-offer-requests-back-off-past-deadline.md)), and that the long backoff split a priority.
So a backoff before the deadline is now at most 100 ms, and a sender relies on its receivers' requests only once the lead has confirmed that it is listed.

| Seed 1, without gathers | Before | After | With those fixes |
|---|---|---|---|
| Datagrams for a shuffle's flow, noisy | 3.8 | 2.1 | 2.3 |
| For a fan-out's flow, of which 0.8 are heartbeats and probes | 13.8 | 11.5 | |
| For a flow of a saturated host; of the same host at its normal speed | 12.2; 3.9 | 3.5 | 4.2 |
| Coflows from 100 ms on time beside the saturated hosts, % | 9 | 37 | 24 |

On 800 daemons on 100 noisy VMs, most of these changes took the gathers of `search` from 65% on time to 82% and 84%, and its stored coflows from 100 ms from 6% and 2% to 30% and 39%. Those are single runs in turn, without and with shedding.

### The chain

A trace of 45 coflows with timeouts from 150 ms on such VMs, with only the first two changes. The times are means in ms, on the path of the last Report of a coflow that completed.

| | Until `Send` | Sender's sync | To the receiver | Wait for a late confirmation | Its commit | Report | Lead's commit |
|---|---|---|---|---|---|---|---|
| Fan-out, 6 paths | 1 | 16 | 45 | 0 | 47 | 10 | 11 |
| Shuffle, 15 paths | 29 | 28 | 22 | 14 | 19 | 11 | 10 |

The median sync took 1.6 ms and the median commit 8, so each step is the tail of a slow machine. Only a fan-out's first sync is not: it writes the whole coflow, and took 24 ms on average.
The lead could offer at once, and withhold the success until its copies are synced. In the noisy simulator with disks of 200 MB/s, the fan-outs from 100 ms
went from 78.5%, 79.2% and 80.9% on time to 86.0%, 82.4% and 85.2%, and the median on quiet hosts from 24 to 18 ms.
But a sealed manifest would then name a copy that may not exist, and a copy that fails would make the coflow miss. So that is only [a patch](../lab/experiments/offer-before-sync.patch).

### What failed

Percent on time under random loss, as the median of three seeds, before the fixes of K2070 to K2072.

| | Fan-outs, 2%; 8% | With 3 ms | Shuffles, 2%; 8% | With 3 ms |
|---|---|---|---|---|
| Before | 99; 96 | 89; 63 | 100; 99 | 94; 78 |
| Retries a whole acknowledgement delay apart, and requests for Offers at 1, 4 and 16 timeouts | 91; 33 | 78; 23 | 99; 83 | 91; 46 |
| Both double from one timeout | 93; 44 | 81; 54 | 100; 97 | 95; 74 |
| And a receiver repeats its Report if it may have responded before | 100; 95 | 85; 60 | | |

So a lossy network with a long round trip still loses about 4 points. The faster retries gave back a part of the gain at a saturated host: 3.0 datagrams became 3.5.
A flow that needs a grant cannot wait for a request, because only the response to its Offer tells it of a demotion.

The campaign's clusters are too small for wide coflows. So it also ran 3,180 seeds in a build in which two hosts count as wide. Three seeds failed, each with a coflow that is not wide even there.

## What stands in the way

- **A fan-out needs three syncs and four datagrams of witnesses for each flow,** and its Offer, Report, Status and Receipt. The lead knows every attempt, so its success could carry the manifests, and the receivers could commit theirs lazily.
  That would remove one round trip and about half of the datagrams. But it needs a new recovery for a receiver that loses its disk in between, so it needs a model and campaigns of its own.
- **A shuffle's flow needs its Offer and its Receipt.** The Receipt has the receiver's log position, which is the [evidence](erasure-evidence.md) against a rollback, so the lead cannot send one for all receivers.
- **A stored coflow has no replicas.** It waits for the slowest of 250 hosts at each step. For a shuffle, the receiver could give a slow sender's second copy to another host, which would save at most 42 of 145 ms. That has not been tried. A fan-out needs the slow receiver's own disk.
