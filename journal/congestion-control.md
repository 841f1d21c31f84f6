# Congestion control for bulk coflows

## Problem

On [separate machines](separate-machines.md#the-tail-of-a-shuffle) the path is slower than `link_mbps`
and ignores DSCP. Bulk samples raised the RTT estimate from 3 ms to between 30 and 90 ms, windows grew
with it until bursts were lost, and an 80 GB shuffle had 72% of bare TCP's rate. Beside a 20 GB shuffle
and three power losses, 63.8% of the queries were on time instead of 84.3%.

## Reproduction

All simulator figures are from seed 11, with

    --link-mbps 10000 --port-buffer 1MiB --rtt 2ms --set jitter_us=500 --set initial_rtt_us=3000
    --set mtu=9000 --set sync_latency_us=1000 --set ignores_dscp=1

and the real rates and buffers below. A shuffle is 16 x 16 flows of 40 MB, in MB/s of one receiver. The
queries are 5 s of rialto-flat at a tenth of its load, cut to 40 flows each and folded onto 64 hosts; the
shuffle beside them has flows of 60 MB.

| Network | Real ports | Before | After |
|---|---|---|---|
| Correct: 2,000 Mbit/s as configured, 4 MiB, DSCP | | 241 | 241 |
| Even | 1,700 Mbit/s, 8 MB; the limit is about 209 | 208 | 207 |
| Uneven | 960 to 2,400 Mbit/s, 2 MB | 118, 1.7% dropped | 123, 0.6% |
| Shallow | 1,700 Mbit/s, 500 KB | 176, 5.5% dropped | 186, 4.4% |
| Queries without a shuffle | 400 to 1,000 Mbit/s, 8 MB, jitter 1.5 ms | 99.9% on time, p50 9.6 ms | 100%, 9.5 ms |
| Queries beside a shuffle | The same | 92.7%, p50 32 ms; 50 MB/s | 99.9%, 9.7 ms; 41 MB/s |

I expected a slow path with a deep FIFO to reproduce the lost throughput. It does not: the socket buffer
bounds a receiver's window at 3 MB, and the slowest port stays busy. The simulator shows the harm to
queries and the losses, but no P3 violation and not the 72%.

## The signal

| Option | Why not |
|---|---|
| The time from a Grant to its bytes | It includes the wait in the sender's scheduler and in low switch queues, which harm nobody. It would throttle bulk on a correct fabric |
| One-way delay, as in LEDBAT | The same for switch queues, and Data frames would need a timestamp that 0.2.0 cannot decode |
| A window for each flow, as in Swift | With 100 senders, a flow's share of the path is one datagram, and a grant needs 8 to be worth its CPU time |
| **A Ping in the control queue after each quarter of a window** | Chosen |

Only the last was built. A Ping meets exactly the queue that a query would, and 0.2.0 answers it. Its
nonce is the count of bytes so far, so the Pong is a cumulative acknowledgement and the window is
self-clocked. Both ports have one: a slow sender's queue is caused by all its receivers, of which none
sees more than one slow flow. The median of five samples separates a host's own queue from one peer's.

The base RTT is the least median, and at least `initial_rtt`: a plain minimum would pick a daemon on the
same machine. It rises only after the window has been at its minimum for 2 s, because a minimum that
expires under load absorbs the standing queue. The samples of bulk Grants go to an estimator of their own.

## Each change by itself

Simulator, MB/s and the dropped share.

| Change, in order | Uneven | Shallow | Other |
|---|---|---|---|
| Windows; a lost byte takes one byte from the window | 119, 0.9% | 118, 4.3% | |
| **A hole is requested after half the stall timeout once later bytes arrive** | 124, 0.7% | 133, 3.5% | |
| The same after the whole stall timeout | 121, 0.8% | 127, 3.9% | |
| Pacing at the window over the base RTT (not kept) | 123, 0.7% | 146, 3.1% | With the next row: 122 and 182 |
| **A lost byte takes a quarter of a byte** | 124, 0.7% | 175, 5.0% | |
| No reaction to loss | 119, 6.3% | 190, 17.9% | |
| A sender always rotates among its bulk flows | 123, 0.6% | 186, 4.6% | The correct network fell from 241 to 225 |
| **It rotates only for 0.5 s after its window shrank** | 123, 0.6% | 186, 4.4% | The correct network has 241 |

Without rotation a sender serves one flow until its grants are used up. Its whole window then waits at
one slow receiver while the others idle: 4 x 4 flows of 10 MB to ports of 200 Mbit/s took 2.39 s, against
1.63 s without congestion control and 1.67 s with rotation. A test found that; the 16 x 16 runs had not.

A window that the link could not fill stayed at its initial 256 KB, with a Ping every 64 KB. That raised
the control datagrams of rialto (1 s) from 11.0 to 15.9 a flow. Such a window now grows to 2 ms of link
time: 11.3.

## The targets

Simulator. No single target serves both goals, so each port keeps two windows and uses the one that its
traffic calls for. Bytes by which a coflow is behind schedule use the larger, so yielding cannot make a
reserved shuffle late.

| `shared_queue_delay` (ms) | 0.5 | **1** | 2 | 4 | 15 | 1,000 |
|---|---|---|---|---|---|---|
| Slow ports: queries on time (%), 100 alone | 99.9 | 99.9 | 99.9 | 99.9 | 98.4 | 93.1 |
| Their p50 (ms), 9.5 alone | 9.7 | 9.7 | 9.9 | 11.3 | 18.4 | 32.4 |
| Even ports: p50 (ms), 5.6 alone | 5.7 | 6.0 | 6.8 | 8.0 | 8.2 | 8.2 |
| Even ports: the shuffle (MB/s) | 112 | 148 | 178 | 194 | 204 | 204 |

| `bulk_queue_delay` (ms) | 2 | 5 | **15** |
|---|---|---|---|
| Even, uneven, shallow (MB/s) | 179, 111, 173 | 200, 118, 187 | 207, 123, 186 |

