# Syncs of wide fan-outs on a shared disk

**Problem.** Without the collapse, `bench` on crossed was still 15% to 40% on time, with the CPUs 77%
busy, no drops, and a quarter of the admitted coflows missing. All figures are from processes on one
idle machine with 32 vCPUs: 7 s of seed 11, one run each.

**Wrong guess.** The busiest daemons waited for a CPU as long as they ran, so I tried nine ways to
schedule them ([cpu-placement.md](cpu-placement.md)). The best reached 56%. Only then did I count
syncs: 88,000 in 7 s, over half of them slower than 16 ms. With the data on tmpfs the same build was
89.3% on time.

Each fan-out needs a sync from each of about 150 receivers, and all 256 daemons share one virtual disk
with one queue. A bare probe, 256 threads that each write 2.5 KB to their own prewritten file and sync:

| Method (beside other work) | Median time for all 256 |
|---|---|
| `pwrite`, `fdatasync` (the store's) | 17.6, 18.0 ms |
| The same without the sync marker | 16.8 ms |
| `O_DIRECT`, `fdatasync` | 14.3, 15.6 ms |
| `O_DIRECT`, `RWF_DSYNC` | 13.4, 14.5 ms |

So the disk takes about 15,000 syncs a second, and the trace asks for 13,000. No method changes that
by much; there have to be fewer. Hosts on network storage meet the same limit.

## Choice

A receiver of a coflow with 16 or more receivers delays its sync while its syncs take much longer than
their minimum, so that several coflows share one. The delay is a multiple of that queueing time, and at
most half of the time left. A disk without a queue gets no delay, so an idle cluster's latency is
unchanged. An unconditional delay was not built: it would add tens of milliseconds there.

| Multiple, with the same CPU placement | Measured syncs | Slower than 16 ms | On time |
|---|---|---|---|
| 0 | 87,800 | 50,000 | 32.1% |
| 16, at most 60 ms | 56,000 | 1,200 | 61.8% |
| 64, at most 120 ms (chosen) | 40,300 | 170 | 77.5% |

## The delay started without a queue

In the simulator, on 600 quiet hosts with a disk each and syncs of 2 ms, a fan-out of `search` took 92 ms whatever its size, and a shuffle 38 ms. I first suspected the witnesses' round trips.
But the receivers were delaying their syncs. A wait for a record that an earlier sync was already writing ended soon, and became the device's minimum. Every ordinary sync then looked like a queue.
On hosts that lose CPU time, the mean also includes the event loop's own lateness.

Simulator, `search` with a round trip of 4 ms, seed 1; the median latency of a fan-out in ms. The noisy hosts lose up to 60% of their time, 10 ms at once.
The last column is `crossed` on 96 daemons that share one disk of a busy machine, seeds 5 and 6.

| Version | Quiet | Noisy | On time on the shared disk, % |
|---|---|---|---|
| Before | 92 | 138 | 66, 74 |
| Only a sync of a new record is a sample | 41 | 94 | 62, 59 |
| **That, and the queue is measured by the minimum of each four samples** | | 86 | 67, 67 |
| No delay at all | | 86 | 65, 32 |

## The delay was removed

On VMs, some of a fan-out's 250 receivers always see a queue, because their wake-ups are late. Those are the receivers that the coflow waits for, and the delay added up to half of the time left to them.
A host with its own disk gains nothing from it, since only one sync is in flight. See [the cost of a small stored flow](stored-flow-cost.md) for the figures. The run on 256 daemons above was not repeated, and may be back near its first row.
