# The busiest receiver

## Problem

One daemon on 4 cores must take 176,000 flows and 750 MB a second, 99.9% on time. bbaf7fb had 15% to
43%. Unless marked "simulator", the figures are from processes on one machine, a 32-vCPU AMD EPYC VM
that also ran builds and simulations (load average 15 to 70):

    lab/benchmarks/peers/aggregator.py --repeats 1 --duration-s 3 --realtime --seed N

That noise is larger than most single steps, so the steps below are single runs, and only the result
is an alternating comparison. The first two steps ran without `--realtime`.

## Roofline

A flow is 4 KB and 3.3 datagrams, and may cost 22.7 µs on 4 cores, of which 5.7 µs on the event loop.
Its bytes are decrypted once, hashed twice and copied six times: from the socket, into the receive
thread's backlog, into reassembly, into a batch, into the page cache and into the client's socket. At
the measured 0.6 µs for the cipher, 0.2 for a hash and 0.3 to 0.5 for a copy between cores, that is
about 3.5 µs. The 0.25 control datagrams a flow cost another 3.8 µs, because on loopback the send
thread pays for waking each sender. Measured at the end: 15.5 µs, of which the event loop has 4.3.

A second limit has nothing to do with CPU. One Poll grants at most 0.6 of the 128 KiB port buffer,
which is 62 µs of the link. In the simulator, with no CPU cost, the workload is 100% on time with a
Poll every 100 µs, 88% with 200 µs and 74% with 400 µs. The real loop polled every 230 to 800 µs.

## Steps

| Change | Event loop, µs a flow | On time at load 1 | What showed it |
|---|---|---|---|
| Before | 7.5 | 18% | A flat profile: a dozen passes over flows and log records, each a cache miss |
| Flows side by side; flows up to 16 KiB share log records | 5.1 | 45% | |
| Reads written by another thread | 4.8 | 79% | `sendmsg` and the framing were 1.8 µs. A connection got 256 KiB in each iteration, so reads fell behind, left the 64 MiB cache, and were read back from disk on the loop |
| Adaptive burst (below) | 8 to 9 | 21%, 37% | All bytes now arrived, and the receive thread's backlog made iterations milliseconds long; the log and the reads advance once in each |
| A waiting flow holds only its first bytes | 9.6 | 27% | Touching new heap pages fell from 0.3-0.4 to 0.17 of a core |
| At most 512 datagrams in an iteration; low flow ids without hashing | 4.5 | 99.9% | |

Numbers are now encoded in bulk, a read's slices share one allocation, and compaction gets an eighth
of each large sync. These three were not timed apart.

## Filling the port with late polls

| Option | Simulator, real 128 KiB port, Poll every 200 µs | Processes |
|---|---|---|
| None | 611 of 691, no drops | 79% |
| A Poll after every 64 datagrams | | 13% against 47%, before the reads moved. Grants shared fewer datagrams, and the send thread saturated |
| Grants up to 1 ms ahead, released by the send thread (`lab/experiments/timed-grants.patch`) | 684, but 11% drops: grants that are issued cannot yield to unscheduled bytes | 28% against 79%; the thread fell behind, and resend requests rose twentyfold |
| **Larger bursts while late polls idle the port and under 0.5% is resent** | 672, 0.6% drops; at 400 µs 569 against 514 | See the result |

I expected the timed grants to win, because they respect the buffer. The adaptive burst does not: it
finds out whether the buffer is deeper than configured. Loopback has no switch, so **the result below
does not show 99.9% behind a real 128 KiB port**; there the simulator's 97% at 200 µs is the better
guide. With a Poll every 10 µs the simulator's output is unchanged, and at 100 µs drops rise from
0.01% to 0.15%.

## Also tried

- A thread that touches heap blocks ahead. The first touch of huge pages took up to a quarter of the
  loop's samples in collapsing runs, and the thread removed that. The runs collapsed anyway, and a
  healthy one does not grow its heap. Not kept.
- Prefetching the receive thread's backlog made no visible difference here. It was kept for
  [bulk flows](bulk-throughput.md).
- Several event loops were not needed, and not tried.

## Result

Percent on time at load 1 with default settings, alternating. No run had an idle machine.

| Seed | Load average | bbaf7fb | Now | Event loop, µs a flow | Receiver's cores | Now, without `--realtime` |
|---|---|---|---|---|---|---|
| 1 | 27 | 34.0 | 100 | 4.4 | 2.8 | 47.3 |
| 2 | 38-53 | 11.6 | 74.9 | 6.0 | 3.4 | 30.6 |
| 3 | 53 | 44.1 | 99.1 | 4.3 | 2.9 | 7.5 |
| 1 | 52 | 37.0 | 92.6 | 7.2 | 3.5 | 3.2 |
| 2 | 57-68 | 24.5 | 57.5 | 5.8 | 3.3 | |
| 3 | 48-52 | 9.7 | 92.2 | 4.9 | 3.2 | |

Two more runs of seed 1, at load averages of 27 and 28, had 99.9%. So the target is met in the
quietest runs only, and needs confirming on an idle machine. Without `--realtime` the receiver's threads
waited for a CPU for up to 80% of the time; in one profile compilers held two of its four cores. Whether
this kernel also packs the threads onto fewer cores was not established. Runs without `--realtime` had up
to 18 late notices (P2), and `--realtime` runs of intermediate versions up to 5.

The event loop needs 4.2 to 4.4 µs a flow in good runs, not the 3 µs that I aimed for; that includes
about 6,000 iterations a second, which become fewer as the load rises. The send thread is the next
limit, at 0.7 of a core.

A downgrade cannot read flow batches, so the disk format's version is now 2.

The next limit was the log, not the event loop; see [direct-log-writes.md](direct-log-writes.md).
