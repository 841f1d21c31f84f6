# Replies of several megabytes

**Problem.** Eight replies of 4 MB through `coflowd` took 64 to 74 ms, against 44 to 57 in 0.6.0, and 28 on the wire. There were three causes.

- A lead's timers are late by more than the 0.1 ms that its port's buffer lasts. [Since `BurstLimit` was deleted](fabric-estimator.md#the-three-deleted-loops), eight senders shared a window of one buffer and the path, in 500 to 700 grants.
- All replies ended together, and only then were copied into one piece, verified and written to the job's socket, one after another.
- Once the size was known, each request reserved a large grant with its headroom, and waited behind the other replies' grants. So the handlers ran one or two at a time, and the port idled meanwhile.

## The stream

Larger bursts from several senders overflow a real port. But one sender cannot outrun it, as the port already knew for a coflow of one flow. So one reply at a time now *streams*: it has that larger window, and keeps its turn until it ends.
The others get what it leaves. That needs no control loop, and applies only to the most urgent gather of a lead that wakes up too late for its buffer, with equal links and no slow path.

Processes on one machine, `gather_bench` with 8 x 4 MB; medians of 12 gathers in ms. The rows of one column alternated, and the columns are from different times.

| Variant | A busy machine | The same, later | Grants |
|---|---|---|---|
| 0.6.0 | 45, 36 | 38, 45, 48 | 140 to 290 |
| 0.7.0's design | 49, 76 | | 670 |
| One buffer for the whole reply, instead of chunks that are joined | 48, 79 | | 680 |
| That and a stream, whose turn goes round | 37, 53 | | 70 |
| That, but it keeps its turn | 34, 35 | 46, 42, 43 | 60 |
| **That, and a sample is requested at once although the size is known** | | 34, 36, 43 | 65 |

With the stream, the single buffer gains about 2 ms. Windows twice as large, or grants of half the window instead of a quarter, changed nothing.
The limit is about 33 ms: the wire time, and the first and the last reply's way through a job's socket. The lead's profile is then led by its write to that socket (12%), decryption (11%) and the reads (6%).

**Replies of a few buffers** gained nothing from that: 64 of 400 KB took 51 to 78 ms. Their requests granted most of them, and the headroom after such a grant is up to 15 times its own port time.
Now such a request grants one datagram, and the reply streams. All those requests leave at once, so that applies only while the remaining replies fit in an eighth of `memory_quota_bytes`.

| Variant | 64 x 400 KB on processes, ms | Simulator, 30 x 300 KB, polls every 200 µs: on time (dropped), % |
|---|---|---|
| Only replies above the port's window stream | 78, 51, 51, 62 | 36, 37 (0.2) |
| So do those above the pacer's queue | 53, 49, 51, 63, in another series | 51, 54 (0.2) |
| Only the small grants in the requests | 54, 46, 43, 38 | 46, 46 (0.00) |
| **Both** | 37, 45, 46, 42 | 74, 74 (0.01) |
| Both, and the next stream starts a round trip earlier | 44, 43, 44, 44 | 75, 75 (0.06) |
| Large grants with less headroom, and that earlier start | 50, 42, 53, 41 | 52, 53 (1.8) |

The final code, in three alternating runs:

| ms | 0.6.0 | Before | Now |
|---|---|---|---|
| 8 x 4 MB | 44, 46, 43 | 70, 77, 70 | 39, 38, 38 |
| 64 x 400 KB | 36, 39, 41 | 68, 58, 67 | 41, 48, 40 |

## With a real buffer of 128 KiB

Simulator, 32 hosts at 10 Gbps, gathers of 8 replies of 0.3 to 1.7 MB with timeouts of 10 to 60 ms, which load one lead to 0.75. Percent on time for seeds 21 to 23, and the median percent dropped. Tuning used seeds 1 and 2.

| Case | 0.7.0 | With the stream |
|---|---|---|
| Hosts poll every 100 µs | 86, 86, 86 (0.02) | 97, 98, 98 (0.00) |
| Every 300 µs | 4, 4, 4 (0.02) | 91, 89, 90 (0.35) |
| Every 200 µs; half of the gathers are small | 54, 55, 56 (0.06) | 90, 91, 90 (0.14) |
| Every 100 µs, and hosts lose up to half of their time | 72, 79, 76 (0.24) | 71, 83, 85 (0.76) |
| Every 100 µs; 12 hosts that all lead and serve | 97, 97, 97 (0.19) | 99, 98, 99 (1.02) |
| Every 100 µs; links have 20% to 100% of `link_mbps` | 86, 87, 35 (0.23) | **77, 73, 36** (0.14) |
| Every 100 µs; 30 replies of 300 KB | 69, 69, 71 (0.15) | 89, 91, 89 (0.01) |
| The same, and hosts lose up to half of their time | 49, 59, 56 (1.25) | **32, 59, 54** (0.78) |

**The costs.** A sender that stalls in mid-stream resumes while other flows fill the port, which drops about 1% of the datagrams, and meanwhile those flows have half of the queue. And a sender that is much slower than its configured link may get its turn last.

## What failed

| Variant | Result on the tuning seeds |
|---|---|
| A stream also for a lead that wakes up in time | 0.15% to 1% dropped instead of none, for no gain |
| While a stream runs, the other flows share only 0.6 buffers | With jitter 36% on time instead of 49%, and hardly fewer drops |
| The stream's bytes count as unscheduled, and it has no pacer | Fewer drops with prompt senders, but 3 to 14 points fewer on time with late polls or slow links |
| The other flows keep the whole queue | 0.39% dropped instead of 0.08% |
| A stream's first grant is released early too | 30 datagrams were lost at nearly every start, behind the burst of the other flows |
| A stalled stream ends when its sender ignores a probe | It never ended, because retries wait while their peer is silent. The port now ends it after two retransmission timeouts |
| A longer stall timeout for the stream | No change |
