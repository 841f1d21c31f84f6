# Grant pacing, queue lengths and overcommitment

**Problem.** The first core was 5 to 19 points below the fluid model: fanin 88.2% against 93.5%,
crossed 73.6% against 92.8%, dense 57.7% against 75.6%. All figures are from the simulator. Tuning
used short traces with seeds 11 and 12; one coflow is 0.1 to 0.2 points, and unrelated changes move
dense by about 1 point.

## Standing queues

The first pacer kept up to 2 ms or 60% of the port buffer queued, and the sender half a buffer. I
expected that to be harmless, because the port stays busy. But queued bytes cannot be reordered, and
a coflow meets such a queue at both ends. On dense (seed 11, fluid 79.9%):

| Receiver queue | Sender queue | Stall timeout, in queue times | On time |
|---|---|---|---|
| 77 KB | 64 KB | 5 | 53.9 |
| 77 KB | 64 KB | 1 | 63.2 |
| 26 KB | 64 KB | 5 | 63.9 |
| 26 KB | 13 KB | 2 | 70.4 |
| 26 KB | 6 KB | 1 | 71.4 |
| 13 KB | 6 KB | 1 | 69.9, with 50% more grants |

A real daemon needs a queue that covers its wake-up delay, so both queues are now 30 µs plus four
times the measured timer lateness, with floors of 12 and 4 datagrams.

## Overcommitment

A stalled sender's grant leaves the window, and its bytes are charged to the pacer again when they
arrive. That looked like double counting, and I tried four ways to recover the loss. Each alone, on
dense (seed 12, fluid 75.9%):

| Change | On time | Admitted and missed |
|---|---|---|
| None | 68.0 | 28 |
| Do not charge late bytes again | 61.5 | 93 |
| Refund the pacer three times each idle gap | 66.3 | 47 |
| Window of 1.5 buffers instead of 0.6 | 66.6 | 32 |
| Stall timeout of 0.7 queue times instead of 1.5 | 66.1 | 34 |
| Window shared by 20 flows instead of 8 | 67.6 | 27 |
| Largest remaining flow first, at the receiver / the sender | 67.6 / 66.4 | 29 / 24 |
| Round trip of 2 µs instead of 50 | 66.8 | 25 |
| Free syncs | 71.9 | 8 |

The second charge is what drains the queue; every form of more overcommitment lost while the RTT
estimate was inflated ([port-time.md](port-time.md) has the refund that now works). Pacing at 98% of
line rate also lost (68.7 against 71.7).

## The sync was the largest cost

The last row led to the one gain. A receiver synced only when its last flow was in, so the deadline
waited for megabytes. It now syncs whenever 256 KiB are unsynced: dense 68.0 to 71.7, facebook
(seed 11) about 82.7 to 83.9, no change on fanin. A threshold of 100 KB gave 70.1. The simulator's disk
takes 0.2 ms plus the bytes at 2 GB/s; the gain on a real disk is not measured by itself.

## Bulk all-to-all at 10 Gbps

rialto dropped 1.05% of its datagrams. Receivers finished bulk flows one after another, in the order
of their Offers, so all of them chose the same senders. 50 x 50 hosts, flows of 2.7 MB:

| Order of flows | Shuffle time | Dropped |
|---|---|---|
| One after another | 311 ms | 0.71% |
| The same, stall timeout four times as long | 558 ms | 0.43% |
| Round-robin over all | 210 ms | 0.24% |
| Round-robin over 16, in Offer order | 961 ms | 0.67% |
| **Round-robin over 16, in random order, retries capped at 40 ms** | 199 ms | 0.02% |

Round-robin over all flows would finish none until the end, so a restart would lose them all.

## One sender

A single sender cannot outrun the port, so its window follows the smoothed round trip and only the
socket buffer bounds it. With the general window, one flow between two daemons reached 1.6 Gbit/s
(processes on one busy machine); see [bulk-throughput.md](bulk-throughput.md).
