# The latency of a gather on a busy machine

**Problem.** In `compare_probes.py --rate 400`, the typical gather of 0.7.0 took 3.4 times as long as over bare UDP, and the slowest 1% ten times. The targets were 2 and 3 times, and 99.5% on time at `--rate 1000`.

**Method.** 400 hosts as processes on one VM of 32 vCPUs, built with `-O2` and no profile. Temporary events recorded each request, reply and iteration, with its CPU, and the lead's `schedstat`.
Variants took turns every 1.2 to 1.5 s within one running cluster. Nodes are embedded and have one replica, unless stated. Times are in ms.

## Where the time goes

Means at 400 gathers a second, one run each. *After* also has the larger sample and the grants for large replies of that day, and its run had no stolen time; *before* had 3%.

| | Before: typical | Slowest 2% | After: typical | Slowest 2% |
|---|---|---|---|---|
| **The gather** (bare UDP: p50, p99) | **5.9** (1.9) | **31** (4.2) | **4.3** (1.6) | **13** (3.1) |
| Replies, MB | 0.8 | 2.6 | 0.7 | 3.5 |
| The job's timer and its own work, until it calls | 0.34 | 0.57 | 0.27 | 0.35 |
| The first request is built; the last | 0.5; 1.3 | 0.9; 1.9 | 0.4; 1.5 | 0.6; 5.1 |
| Half, 90% and all of the requests are read | 2.2, 3.2, 4.9 | 3.3, 5.6, **21** | 2.1, 2.8, 3.8 | 3.8, 6.2, 8.1 |
| The same for the replies | 3.2, 4.4, 5.7 | 15, 19, 31 | 2.7, 3.5, 4.2 | 7.8, 11, 13 |
| The lead: CPU time; run queue | 2.8; 1.8 | 8.1; 7.2 | 2.4; 1.1 | 7.0; 3.6 |
| The last shard: until its relay has sent; its own socket | 1.8; 2.0 | 1.8; **18** | 1.3; 1.2 | 1.6; 1.7 |
| The last shard is itself leading | 31% | **87%** | 10% | 11% |
| From the last reply to the caller | 0.1 | 0.4 | 0.1 | 0.2 |

A lead is the one thread that runs for long. The kernel then prefers every shard that wakes on its CPU: 112 of their iterations ran there during those 18 ms. Other leads' requests waited all that time, behind the lead's replies.

## A second socket for replies

The port's BPF program now steers the DSCP of query payload to a socket of its own, so requests overtake replies in the host as they do in a switch. No frame changes.
Reading ahead in user space was not built: it would still pay for the system call and the copy of every reply before the request.

| With the socket off; on | On time, % | p50 | p99 |
|---|---|---|---|
| 400 a second, two runs | 100 | 4.9; 4.8 and 4.0; 4.1 | 16; 14 and 11; 11 |
| 1,000, no stolen time | 99.9; 99.7 | 8.4; 8.3 | 30; 36 |
| 1,000, three replicas | 99.4; 99.4 | 10.7; 10.9 | 50; 60 |
| 1,000, 3% stolen | 99.0; 99.4 | 14.3; 11.4 | 79; 46 |
| 400, through `coflowd` | 99.8; 99.8 | 8.2; 8.1 | 32; 26 |
| 600, through `coflowd` | 96.5; 99.3 | 18.4; 11.9 | Missed; 58 |

So **it gains only near saturation**, and most of the difference between *before* and *after* has other causes. A first version, before the changes to grants, had 98.4% and 99.7% at 667 a second on 22 vCPUs.

That version read each socket for half of the time slice. Payload could then overtake control, which no switch allows: the first bytes of a large request would be dropped for lack of their request.
Now a batch of the query socket waits until the main socket has been read up to its arrival time. That also keeps the core's rule that the last datagram of an iteration precedes all unread ones, on which loss detection rests.
Ending the iteration early after a request gained nothing (p50 10.7 against 9.4).

**Costs.** One descriptor; a second `socket_buffer_bytes` that the kernel may fill; an empty `recvmmsg` for each batch of replies. An idle shard makes no further call, since each socket has its own epoll token.
It does nothing on a network that clears the DSCP, on a shaped link, or while I/O threads receive.

## The lead's CPU time

Its profile is flat. Of 2.9 ms, the kernel has 1.2 (0.45 in sends, mostly wake-ups; 0.39 in `recvmmsg`; 0.13 in page faults), and the cipher 0.2. The rest is cache misses in over 100 functions.
Medians of about 1,050 gathers each, relative to their shards and bytes, on 22 vCPUs at 267 a second:

| Change | The lead's CPU time | p50, from 4.39 | Kept |
|---|---|---|---|
| A batch of several messages prefetches its senders' entries, and each message the next key | -5.5% | 4.26 | Yes |
| The choice of a relay stops at the first healthy host, and requests prefetch their peers | -2.7%; 38% less until the requests leave | 4.35 | Yes |
| No queue probes | +0.7% | 4.44 | No |
| A time slice of 1 ms for the sockets | 0 | 4.36 | No |
| Relay groups of 0.7 √n | +2.7% | 4.36 | No |
| Of 1.4 √n | -5% | 4.03 | No |

The last row also gained 3% to 5% at 400 a second on 32 vCPUs, but had 99.1% on time against 99.4% at 1,000. A slow relay delays more shards.

## The scheduler

All of these need no privilege. The first two columns are from before the second socket.

| Variant | p50, p99 at 400 a second | % on time, p50 at 1,000 |
|---|---|---|
| Default | 5.6, 27 | 99.6, 12.5 |
| Time slices of 1 ms; of 0.3 ms | 5.8, 24; 6.4, 28 | 96.2, 24 for 1 ms |
| 0.3 ms, except while leading | 7.2, 27 | 95.7, 26 |
| 20 ms while leading | 5.9, 21 | 90.8, 34 |
| A lead yields after each iteration | 6.5, 22 | 97.1, 21 |
| A lead polls without sleeping, with and without yields | 6.3, 23; 6.2, 21 | |
| `SCHED_BATCH`, so that a woken node preempts no one | **4.6, 16** | 99.8, 9.5 |

[`SCHED_BATCH`](../lab/experiments/batch-scheduling.patch) still gained a sixth afterwards (4.8, 14 to 4.0, 11). But beside one busy thread for each CPU, the p50 of 32 hosts rose from 4.1 to 10.3 ms.
A real host has one node beside busy workers, so it would only flatter this benchmark.

Measure without other work, even at `SCHED_IDLE`. Beside such compilers, the nodes gathered on a third of the CPUs, and p50 was 6 to 47 ms.

## A late lead's Pings

A lead now judges a transfer's loss by how far it has read its socket. In `SocketOverflowTest.LeadThatReadsItsRepliesLateDrawsNoPings` it gets no Ping, and 960 without that rule.

## What stands in the way

In three runs at 400 a second, p50 was 2.7 to 2.8 times bare UDP's, and p99 3.5 to 3.9 times. At 1,000, 99.7% and 99.4% were on time.

- **p50.** The lead's start and its own CPU time alone are 2.7 ms, or 1.7 times bare UDP's whole gather. The 1.1 ms in the run queue are behind its own shards, which only a priority avoids. Half of the gathers also wait for a sample.
- **p99.** Those gathers have 3.5 MB. They are paced for a 10 Gbit/s port, which the bare probe ignores, and take 7 ms of the lead's CPU time.
