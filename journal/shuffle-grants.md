# Grants in a bulk shuffle

## Problem

The 80 GB shuffle reached 73% of the network's limit on separate machines. The guess was that
checksumming the sources delayed it, because admission came after 4.4 s per GB. That was wrong: the
replay computes the checksums before the start, and admission is lazy by design. It came at 26% and 37%
of the two runs' durations.

The simulator reproduces the loss with no CPU or disk in the way. All figures are from it, in MB/s of
one receiver, for N senders and N other receivers. The limit is 116 at 1 Gbps.

## Cause

A flow could have a whole bandwidth-delay product outstanding. Grants piled up at the senders that
several receivers had chosen, while other senders idled, and the receivers' pacers had no room left to
ask them.

| Option; 1 Gbps, 3 ms, 4 MiB port buffer | 24 x 24, 8 MB | 64 x 64, 3 MB |
|---|---|---|
| Before | 91 | 81 |
| A larger window (1.6 times) | 91 | |
| The window divided by 8 or 24 flows instead of 2 | 91, 92 | |
| A working set of 4, or of all flows, instead of 16 | 89, 104 | all: 58 |
| 2 / 1.3 / 1 products shared by 16 flows | 97 / 113 / 114 | 101 / 101 / 98 |
| 2 / 1.3 products shared by 32 flows | 113 / 113 | 107 / 111 |

Kept: 1.5 products shared by up to 64 flows, only where the coflow has other receivers, and never below
8 datagrams. Without that floor a 64 x 64 shuffle at 10 Gbps and 50 µs had 1,108 instead of 996 (845
before), but it raised the control datagrams of the mixed trace from 1.65 to 1.90 a flow.

The limit depends on the measured round trip. For a while only deadline traffic sampled it, and with
`initial_rtt` in its place an 8 x 8 shuffle fell to 28 of 232. Bulk grants now sample it while the port
has nothing else.

## Result

`coflow sim --trace SHUFFLE --hosts 2N --link-mbps 2000 --rtt 3ms --port-buffer 4MiB`; the limit is 232.

| Shape | Before | After |
|---|---|---|
| 24 x 24 flows of 8 MB | 190 | 224 |
| 100 x 100 flows of 8 MB (80 GB) | 193 | 223 |

"After" includes the pacer's refund of idle time. At 100 x 100, the limit shared by 32 flows gave 191
without that refund; the refund alone was not run at that size. It was not repeated on separate machines.
