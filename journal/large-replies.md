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

## With a real buffer of 128 KiB

Simulator, 32 hosts at 10 Gbps, gathers of 8 replies of 0.3 to 1.7 MB with timeouts of 10 to 60 ms, which load one lead to 0.75. Percent on time for seeds 21 to 23, and the median percent dropped. Tuning used seeds 1 and 2.

| Case | 0.7.0 | With the stream |
|---|---|---|
| Hosts poll every 100 µs | 86, 86, 86 (0.02) | 97, 98, 98 (0.00) |
| Every 300 µs | 4, 4, 4 (0.02) | 75, 76, 73 (0.31) |
| Every 200 µs; half of the gathers are small | 54, 55, 56 (0.06) | 88, 88, 88 (0.13) |
| Every 100 µs, and hosts lose up to half of their time | 72, 79, 76 (0.24) | 72, 85, 87 (0.89) |
| Every 100 µs; 12 hosts that all lead and serve | 97, 97, 97 (0.19) | 99, 98, 97 (0.99) |
| Every 100 µs; links have 20% to 100% of `link_mbps` | 86, 87, 35 (0.23) | **82, 72, 37** (0.15) |

**The costs.** A sender that stalls in mid-stream resumes while other flows fill the port, which drops up to 1% of the datagrams. And a sender that is much slower than its configured link may get its turn last.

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
