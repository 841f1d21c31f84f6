# Two synced copies

## Problem

In 0.4.0 the second copy was whatever the sender had been given: the job's memory for 10 s, or a descriptor of the job's file
for good. So acknowledged data was lost after a restart of all hosts and the loss of one disk, or when the job reused its file.
100 jobs that exited with 100 unreleased file flows each also used up the daemon's descriptors. The checker hid all of that,
because it let any crash of the holder excuse a failed read.

## Options

The first step was to make the receiver require a confirmed holder for every flow before it seals its manifest. It already did
that for a flow within one host. The options then differ only in who writes the copy, and how it is confirmed.
`lab/experiments/second-copy-options.patch` selects them with an environment variable.

| Option | Sync | Confirmation |
|---|---|---|
| Witness | The receiver sends each flow on to its first witness, which syncs once for many flows | Its CopyResult |
| Overlap | The sender, while it sends | In the Offer if the sync is over by then, else a CopyResult |
| Overlap, batched | The same, but while syncs queue at the device, each waits for others | The same |
| Overlap, late | The same, but each sync waits for an eighth of the timeout | The same |
| **Wait** | The sender, before the Offer of a flow of up to 1 MiB | In the Offer. After a quarter of the timeout or 40 ms, as with overlap |

Percent on time with `--api stored`, for seeds 21, 22 and 23. Simulator: the built-in workloads for 5 s on 16 hosts.

| | fanin | mixed | crossed | Datagrams for each flow, fanin |
|---|---|---|---|---|
| 0.4.0 | 95.2, 94.2, 93.0 | 93.6, 93.4, 93.0 | 87.3, 88.3, 87.7 | 37.0 |
| Witness | 76.1, 72.9, 74.7 | 63.1, 61.3, 64.5 | 64.6, 64.2, 65.6 | 55.9 |
| Overlap | 94.7, 93.6, 92.9 | 91.5, 92.1, 92.6 | 86.0, 87.4, 86.5 | 39.2 |
| **Wait** | 95.2, 94.2, 93.2 | 92.2, 92.4, 92.5 | 87.6, 88.6, 87.5 | 36.9 |
| 0.4.0, syncs of 3 ms | 94.9, 93.0, 92.5 | 92.9, 92.6, 92.6 | 85.8, 87.6, 86.5 | 37.0 |
| Overlap, 3 ms | 94.4, 93.0, 92.5 | 90.8, 91.6, 91.7 | 85.2, 86.5, 86.2 | 37.9 |
| Wait, 3 ms | 94.4, 92.6, 91.9 | 90.6, 89.4, 91.5 | 84.6, 87.2, 85.6 | 36.9 |

Processes on one machine: 32 daemons on 8 reserved CPUs and one disk, which other work also used, for 4 s, in turn.

| | fanin | crossed |
|---|---|---|
| 0.4.0 | 93.3, 92.8, 91.7 | 90.7, 91.1, 90.0 |
| Witness | 69.3, 69.6, 69.6 | 51.6, 47.1, 46.7 |
| Overlap | 87.3, 88.4, 84.4 | 77.3, 81.4, 74.4 |
| Overlap, in tmpfs | 88.6, 91.7, 88.2 | 84.6, 83.7, 85.9 |
| Overlap, batched | 89.9, 90.8, 88.4 | 83.6, 86.2, 80.8 |
| Overlap, late | 91.3, 92.3, 89.9 | 85.3, 85.5, 84.9 |
| **Wait** | 92.6, 92.6, 91.1 | 88.0, 86.2, 82.9 |

The witness loses because ingress ports are the bottleneck, and it doubles their load. Waiting loses up to 2 points to overlap
when syncs take 3 ms in the simulator, and wins 4 to 11 on real daemons. The witness remains as the fallback: a sender
whose disk is full refuses, and another host takes the copy. A node without a data directory cannot `Send`, and a cluster of two
always has the other host.

A reflink was not tried: the test machines' file systems have none, and the copy must be read once for its checksum anyway.

## Admitted coflows that missed

With the second copy, many admitted coflows missed on the traces with tight deadlines. There were three causes, and the sender's
disk was saturated in none of them.

1. **The log is a FIFO queue.** The copy writer ordered its jobs by deadline, but put up to 32 MiB into the log at once. At 2 GB/s
   that delays a more urgent copy, and every commit of that host as a lead, a receiver or a witness, by up to 16 ms. The log now
   gets what the link sends in a mean sync and three of the shortest, and at least 256 KiB.
2. **A confirmation overtook its Offer.** A CopyResult used the control queue, and an Offer with payload a lower one. The receiver
   ignored a confirmation for a flow that it did not know, and asked again after 4 ms. Without the wait for the sync, 489 confirmations
   were ignored in 136 coflows of dense. A confirmation now follows the first grant, or uses the Offer's queue.
3. **The wait for the sync** is a large part of a timeout of a few milliseconds. Under 30 ms, a flow that needs grants is now offered
   at once. The threshold was not tuned: it is where the loss ended on dense. It was later lowered to 20 ms, because 30 ms
   failed the progress check of `OverloadTest` on `crossed`: 4 of 231 coflows completed, 2 with 25 ms, and 5 with 20 ms or less. That is one
   seed, and within its noise. The figures below are for 30 ms.

Simulator, one seed and short traces, so a difference of a point is within the noise. Each cell has the percent on time and the
admitted coflows that missed. The rows with a limit of 256 KiB stand for the first fix, whose limit is that at 1 Gbps.

| | dense, 0.15 s, 136 coflows | dense, 0.6 s, 559 | facebook, 0.3 s, 447 |
|---|---|---|---|
| No copy at the sender, as a bound | 76.5, 1 | 73.9, 6 | 91.3, 2 |
| Before | 70.6, 5 | | 87.5, 14 |
| Before, and only flows without grants wait | 52.2, 30 | | |
| Ordered confirmations | 73.5, 2 | | 87.0, 19 |
| The same, and only flows without grants wait | 75.0, 5 | | 89.0, 11 |
| Ordered confirmations and 256 KiB | | 71.6, 8 | 91.1, 1 |
| The same, and only flows without grants wait | 75.0, 2 | 72.8, 4 | 90.8, 4 |

On the whole dense trace, the last two rows had 66.7% and 73.3%. In the first of them the overload controller shed 258 coflows, although no CPU or disk
was overloaded; the misses of short coflows probably started it. With all three fixes, dense has 73.6% and no shedding, and the short facebook trace 91.7% and no admitted miss.
The whole facebook trace had 85.8% with the first two, and 144 coflows shed. Its earlier figure of 71.7% came from an older build.

Processes on one machine: `mixed` on 32 daemons, with a disk that builds also used, in single runs.

| Percent on time | Seed 21 | Seed 22 | Seed 23 | Seed 23, a busier disk |
|---|---|---|---|---|
| 0.4.0 | 87.5 | 86.2 | 89.2 | 84.9 |
| No copy at the sender | | | | 86.4 |
| Ordered confirmations | | | | 67.0 |
| The same, and only flows without grants wait | | | | 53.3 |
| **Ordered confirmations and the limit** | 73.4 | 77.7 | 80.9 | 76.1 |
| The same, and a copy's sync waits up to an eighth of the timeout while syncs queue | 40.3 | 82.9 | 82.2 | |
| Ordered confirmations and the limit, in tmpfs | | 93.2 | 88.6 | |

So the loss there is the shared disk's, which gets a sync from every sender of every coflow, and overlapping still loses.

The guess that the plans omit the copy's time was wrong: no plan changed. The bulk throttle was suspected of a point on the
simulator's mixed trace, but seed 1 has 94.14% with it and 94.23% without it. The copy is not crossed's gap either: 3 s of seed 3 have 88.4% with it
and 88.7% without it.

## Large flows

A copy at the disk's full speed would delay the log's syncs, and be wasted on a coflow that is never granted. So a blob is copied
at most 2 MiB ahead of its grants, and inherits the ports' schedule. This was not compared with the alternative. A copy that fails its
checksum is no error: the receiver sends back the bytes that it has verified.

## Wrong guesses

| Guess | What happened |
|---|---|
| Overlapping the sync with the transfer must be faster than waiting | It lost even in tmpfs, where a sync is free. The confirmations are the likely cause: they are not paced, and arrive at the busiest port together |
| A recomputable coflow needs no sync of the log at all | The backlog grew until the next flush, and the port took that for a slow disk: 19% of a simulated fanin were on time. The log now syncs at 256 KiB as before, and nothing waits for it |
| A restarted receiver asks the manifest's holder, and then anyone | It asked only hosts that it had heard from, and others only while a request was pending. With a dead holder it never found the mirror |
| A retry callback can notice that its destination is unreachable | Retries do not fire for a silent peer, so a dead host that was chosen as a holder stalled the copy. A timer checks it now |
| A heartbeat can free any copy whose coflow the receiver does not know | A copy now exists before the `Open`, and an Offer relies on it. Heartbeats omit the coflows that are being sent |

## The slow repair

The independent check's seed 7 had lost flows because a repair of 34 MB ran at 60 of 200 Mbps. Polling the gauges during that
workload (four daemons on one machine) showed two phases. The small flows return within a second. The few large ones are bulk, which
yields to queries: first by a delay target of 1 ms, and now by the bulk throttle, whose floor counted only deadlines. A repair now
raises that floor to the whole link, so only strict priority separates it from the queries.

| Four daemons, 8 reserved CPUs | Receive rate during the repair, load included | Time for 28 to 36 MB of own flows, and the host's copies |
|---|---|---|
| Throttled | About 80 Mbps | Over 4.5 s, twice |
| Not throttled | 170 and 110 Mbps | 2.3 s; 3.7 s but for two flows |

With 70 runnable threads on 24 CPUs the rate stayed near 80 Mbps, and the catch-up alone took up to 2.5 s. Seed 7 passed there with its
data in tmpfs. An earlier run on the shared disk lost one flow: the script's own `sync` delayed a host's return with an old disk
by 3 s, so that the next disk was wiped 1.2 s after it.

## Moved receivers

A receiver whose flows had been moved took the coflow's success for the acceptance of its own manifest. A flow count of 0 could not
tell it from a host that never received, and a success relayed by another participant had no count at all. Now every status lists the
moved receivers, and a host believes the success of a bulk coflow only from its lead. The cost is that a watcher of a bulk coflow
no longer learns of the success from a receiver while the lead is down.

## Reads

A span of bytes cannot report an I/O error, so a mapped flow can raise `SIGBUS`. Locking the mapping does not survive a truncation and
needs a privilege, and a library must not install a signal handler. So `Read` copies everything, fails if that does not fit in memory,
and maps only on request.

## Small disks

A log could block for good on a disk with room for only one or two segments ([full-disk.md](full-disk.md)). Segments are now at most
1/32 of the file system. The failure did not recur, but neither did it with 0.4.0: five daemons on a shared tmpfs of 30 or 60 MB
had no unfinished request in six runs of each version. Fewer coflows fit now, because each flow is stored twice.
