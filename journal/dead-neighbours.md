# Dead hosts on the local subnet, and other faults of the network stack

All figures are of processes on one machine, in a network namespace:
`lab/benchmarks/net/network_faults.py`, one run each.

## Problem

A datagram to a host that does not answer ARP waits in the kernel for 3 s, and counts against its
socket's send buffer meanwhile. A node has one socket, so a few dead hosts blocked all live ones. With 48
dead hosts and Linux's default limit of 208 KiB, 0.3.0 finished 33 of 119 queries between two live hosts,
and was blocked for 8.6 of 9 s.

## Options

| Option | Result |
|---|---|
| Limit the bytes sent to a silent peer | Not built. A datagram is charged 1 to 2.3 KB, so 48 hosts fill the buffer with 4 to 9 datagrams each, which is before any timeout can tell that they are dead |
| A second socket for peers not heard from recently | Not built. In a large cluster a live pair talks only every few seconds, so most live peers would share the blocked socket |
| A socket for each peer | Not built. 2,000 descriptors, and no `sendmmsg` across peers |
| **Send from a second socket on the same port, and replace it when it is full** | 875 of 875 queries on time |

The last needs no guess about which peers are dead. The kernel still sends what a closed socket has
queued, and its own limits for each neighbour and qdisc bound the memory. It also removed a wait of 1 ms
on the event loop. `SO_REUSEPORT` would spread arrivals over the port's sockets, so a one-instruction
BPF program selects the receiving one; and it would let a second daemon share the port, so the node
first binds without it.

The cost is that a full send buffer no longer pushes back when the interface is slower than `link_mbps`.
The qdisc drops instead, which is now counted.

## Counting the qdisc's drops

Without `IP_RECVERR` a send succeeds although the qdisc dropped it: behind a 1 Mbit/s `tbf`, 0.3.0 counted
nothing, and the node now counted 203. The option has a side effect: the ICMP error of one peer fails the
next send to any peer, and makes `epoll` report the socket until its error queue is read. On a socket
that only sends, neither the queue nor `epoll` matters, and a send that fails with such an error is
repeated once.

## Names

With a resolver that never answers and 32 names, a start now takes 1.03 s and a stop 0.01 s; 0.3.0 failed
after 10 s on its own name. A periodic refresh was the first idea, but 2,000 names on 2,000 hosts every
30 s are 133,000 queries a second. A name is looked up again after three unanswered Pings instead. When
both names of a pair began to resolve 4 s after their start, 30 of 30 queries were on time.
