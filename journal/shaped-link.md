# Shaping inside the daemon

## Problem

512 daemons at 100 Mbps share one machine. Each must see a faithful switch port although its process is
often scheduled late, and a timer for each datagram would add a wake-up to every hop.

## Design

- The ingress port takes arrival times from kernel timestamps. With the time of the read instead, a
  daemon that slept would see everything that arrived meanwhile as one burst, and drop it. A test sends 40
  paced datagrams to a 4-datagram buffer, reads them late, and expects no drop.
- A datagram is released when its transmission starts, so an idle port needs no timer and no copy. The
  price is latency that is too low by one wire time per port (123 µs at 100 Mbps).
- A backlogged port wakes once per quantum, and meanwhile arrivals do not wake the loop.
- A late egress port stalls instead of releasing its whole backlog, which would overflow the peer's port
  with a burst that no real link could deliver.

## Measurements

Processes on one machine, `link_bench --shaped-mbps R --window 64`, 3 runs of 0.5 s on a loaded VM.

| Rate | Datagrams/s | Line rate | Wake-ups per datagram, both sides | Drops |
|---|---|---|---|---|
| 100 Mbps | 8,110-8,120 | 8,127 | 0.72 | 0 |
| 1 Gbps | 79,592-80,320 | 81,274 | 0.11 | 0 |
| 10 Gbps | 156,126-162,634 | 812,744 | 0.08-0.10 | 0 |

At 10 Gbps I blamed late egress timers, and made a backlogged egress port poll. That gave 166,000-170,000:
a wrong guess. The limit was the fixed 250 µs ingress quantum, which dominated the RTT of the window.
With the quantum scaled to the rate, and a window of 80, the link does 264,000-353,000 without polling
and 303,000-340,000 with it, so polling was removed. The emulation does not reach 10 Gbps.

The ingress quantum at 1 Gbps became 131 µs with that change, after the table was measured.
