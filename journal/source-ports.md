# Leaving a failed path, and segmented sends that vanish

**Problem.** A pair of hosts used one pair of ports, and so one of the fabric's equal-cost paths. When that path dropped everything with its link up, 15 of 20 new TCP connections
worked and no gather did. Likewise, a device that silently dropped segmented sends stopped every large reply, and nothing named the cause. Figures are from daemons in network namespaces on one machine, unless marked.

Local clusters used to listen on ephemeral ports, so a further source port could take that of a daemon that had not started yet. That failed one of six
starts of 100 daemons, and probably a second. They now listen below the ephemeral range.

## Which port to send from

| Option | Verdict |
|---|---|
| Spread all traffic over several ports | Not built. It would also lift a cloud's limit on one flow. But a firewall that names the source port would drop most datagrams, a failed path would cost every pair a share, and a flow's datagrams would be reordered |
| Change the port at each timeout, as TCP does with its flow label | Not built. It sends no extra datagram, but after any pause of a peer it leaves the one port that a firewall passes, and a shard never learns that its replies are lost |
| Receive on the other ports too | Not built. It adds descriptors to every iteration, and a peer would adopt a port that does not survive a restart |
| **Test the ports, and change only for one that has delivered more** | Chosen. Nothing happens until Pings stay unanswered or sequence numbers are missing |

Both hosts send and count probes in one test, whichever of them noticed the symptom. So a lead's test also repairs the path of the replies.

The other ports only send. So a Pong from one of them says so and is not adopted as an address, a Ping from one says nothing about a NAT, and a handshake's response also goes to the peer's known address.
A host that its peer knows by a NAT's address never changes its port, since a restarted peer could not learn that address again. A host that no port connects returns to its own, and so does an idle one, for stateful firewalls.

| Fault | 0.6.0 | Now |
|---|---|---|
| One of four paths drops everything | No gather completes in 20 s | The first gather completes, within its 500 ms |
| The other direction, or both; a stored coflow; a restart of either host | | At least 19 of 20 gathers, and the coflow; after a restart, most gathers |
| The path drops a fifth | | It is left; the last 2,800 packets had no loss |
| A peer runs 0.6.0 | | It gets no datagram from another port |

## What went wrong

- With one probe for each Ping, paths that failed in both directions cost two gathers of 500 ms, since a lead sends few Pings. The first five rounds now follow each other at doubling intervals.
- Searching after four retransmission timeouts sent probes to hosts that were only overloaded. In a simulated overload of every CPU, 1 to 4 of about 240 coflows completed, against 18 to 22 in 0.6.0. The search now
  waits for four times the peer's recent lag, needs a silence of all its datagrams, and gets no response from a host that is behind: 13 to 21.
- With the candidates in turn, a pair whose own ports alone worked never returned to them: one round in seven passed, too few for a decision and too many for the fallback. Every second probe now tests the best candidate so far.
- A test that ended at the first 16 rounds with under three losses missed a path that lost 15%. Each lost probe now adds 16 rounds.
- With an interval for each peer, 10% random loss started so many tests that a simulated `fanin` had 10.1 datagrams a flow instead of 8.2. The interval now belongs to the host, and doubles after each test that changes nothing.

## What remains

Two hosts that have never exchanged a datagram do not know each other's release, so paths that fail in both directions from their start are not left. A lossy path is noticed only from three gaps within two seconds, so a pair with little traffic keeps it.

## Segmentation offload

The prober of the path's MTU could not see the fault: its padded Ping and the small one behind it left in one segmented send, and were lost together. Its Pings now leave singly. Once a padded one has returned, each round adds two in one segmented send.
Four single ones without a segmented one disable the offload. That applies to all peers, since the device is the likely cause, and each of 2,000 peers would otherwise pay for its own discovery. The peer only has to answer Pings, so it may run 0.6.0.

All 40 gathers of 100 KB then complete, from the first on. A stored flow of 20 MiB still missed a timeout of 10 s at first, because the test began only when the same offset was requested twice in a row. It now also begins when over a third of a flow's bytes are requested again.
