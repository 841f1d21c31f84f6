# Timings in each reply

## The problem

A slow query could not be attributed to a queue, a handler or the network. Replies have carried a queue time and a handler time since before 0.6.0, but only the lead's control loops saw them.

## The design

The lead knows when it sent the request and when the result reached its socket. The replica reports what passed there, and the rest is the network's, so no two clocks are compared.

Three times were not enough. With only them, a paused host, a failover and a slow caller would all count as network time. So a timing has six parts, which add up to the latency.
The queue time of the wire also omits the wait of a call that was delivered ahead to the job. That wait and the node's own delay are two new trailing numbers of the reply. They are sent only if their sum is 0.5 ms or more, so a healthy host's datagrams are unchanged.
I left the old queue time as it is, because the control loops depend on it.

A daemon of 0.6.0 closes the connection at an unknown field, and so does a client of 0.6.0. A root gather already marked a new client. A nested gather by host could not, and now writes 2 as the flag of its rank, which 0.6.0 reads as "present".
The C structure and Python's tuple cannot grow, so C has accessors and Python has an attribute outside the tuple.

## The cost

Processes on one machine; `binding_bench` with 100 shards of 1 KB on four hosts, one gather at a time. These are user-mode instructions for each gather under Callgrind, as the median of three runs of 200. Both designs were applied to the same base.

| Process | Before | Expanded for every reply | Unpacked on request |
|---|---|---|---|
| Embedded lead | 901,000 | +4.8% | +2.3% |
| Embedded shard host | 367,000 | +0.8% | +0.3% |
| The lead's `coflowd` | 988,000 | +4.4% | +3.9% |
| Its job | 339,000 | +7.4% | +4.4% |

I had expected about 1%. The first design spent these instructions on each reply: 127 on seven optionals that were built and then moved through the callbacks, 55 on a look-up of the peer's capability, and 21 on a call for `std::popcount`.
The second removes those. Folding the timing into the result's own write to the socket gained almost nothing. Of the daemon's remaining 380 instructions, 106 decode the new trailing numbers, which most replies had in this run.

CPU time could not resolve the difference. Two clusters of the old build differed by factors of 0.63 to 1.43 on this loaded machine. The second design's median ratio over six fresh clusters was 0.89 embedded, and 0.97 through `coflowd`.
Two earlier comparisons with one cluster each gave 1.04 and 0.98 embedded, and 1.06 and 1.11 through `coflowd`; the first of each pair is the first design.

## Limits

A pause of either node during the transfer of a large reply counts as network time, and so does a slow relay.
