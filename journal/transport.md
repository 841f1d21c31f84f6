# Transport: receiver-driven UDP with idempotent state

**Problem.** 750,000 flows a second, most of one to three datagrams, between any two of 2,000 hosts.
A receiver must decide whose bytes come next, and 400 senders can start in the same millisecond.

## Options

| Option | Evidence | Verdict |
|---|---|---|
| Kernel TCP, persistent connections | [kernel-tcp.md](kernel-tcp.md): 51.9% on time against 85.6% over the same shaped links | A receiver cannot order its senders, and 2,000 hosts need 4 million connections |
| gRPC | [grpc-and-probes.md](grpc-and-probes.md) | TCP's limits, and no sync |
| UDP with a reliable control channel for each peer | Reasoned, not built | Each outcome and release needs an acknowledgement. With 2,000 x 2,000 pairs, a pair exchanges a datagram every few seconds, so nothing carries it: about 4 control datagrams a flow against a limit of 2.5 |
| **UDP, idempotent frames, and the holder of the state asks** | 1.2 to 1.7 control datagrams a flow (simulator, 100 Mbps traces) | Chosen |

Every frame states a fact that only moves forward, so duplicates, replays and reordering need no
sequence numbers, and a restart needs no channel reset. The sender holds the copy, so it polls when
the outcome is overdue; the receiver sends each Receipt once.

## Decisions that followed

- **A 64-bit key instead of the spec.** A first Offer names the coflow by a hash of its spec, and only
  a repeated one carries the spec. The Offer is then 24 bytes instead of about 65. The first hash was
  XXH3; [promise-check.md](promise-check.md) shows why it had to be BLAKE2b.
- **Loopback for a host's own frames.** A lead that is also a receiver sends itself frames through a
  queue. It costs one encoding for each coflow, and removed the local case from every role.
- **A challenge for each new incarnation.** Boot counters fail with an old disk and wall clocks may
  step, so boot ids are random and cannot be ordered. A new one counts once it answers a fresh nonce.
- **Greetings stop after six rounds.** Repeating them until answered would cost an idle daemon with
  2,000 dead peers 0.25% of a core (calculated). A sender's own poll covers a missed greeting.

## A collapse, and a wrong guess

With 512 daemons starved of CPU, on-time fell to 0.1 to 7%, with half of all datagrams dropped and 8
to 11 control datagrams a flow (processes on one machine). I had assumed that probing per peer bounds
the retransmissions. It does not when a peer answers *some*: each unacknowledged Offer was then
repeated every 40 ms, with payload, for seconds after its deadline, and one answered probe resumed
them all at once. Late Offers are now header-only and back off to 1 s, and resumed retries are spread
over 20 or 400 ms. The collapse was seen before pulls and the longer acknowledgement delay
([control-traffic.md](control-traffic.md)), so the gain of these changes by themselves is not known. At 93% CPU use the
version just before them already held 86.8% on time with no drops.

These changes did not remove the collapse; [overload.md](overload.md) has its cause and the fix.

## Frames that a node can skip

Wire format 3 gives each frame the size of its fields, which costs one byte below 128 bytes and no copy. A payload has no size: a bit
in the frame's header says that it takes the rest of the datagram. An extension block, present only if another header bit is set, would
have cost nothing today. But new frames would then have another layout than old ones, to save under 1% of the smallest reply.
