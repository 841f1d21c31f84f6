# The embedded node

## Problem

Through `coflowd`, a request wakes three threads at its shard: the daemon for the datagram, the job for the
handler, and the daemon again for the reply. Wake-ups are most of a small flow's cost
([wake-up-cost.md](wake-up-cost.md)).

## Design

The node joins the epoll set of the client's event loop. One thread reads the datagram, runs the handler and
sends the reply.

| Question | Choice | Alternative, not built |
|---|---|---|
| Whose thread runs the node? | The client's loop | A thread of its own, which keeps all three wake-ups and saves only the socket |
| How does another thread reply or start a gather? | It takes the node if that is free, and sends the datagrams itself. Otherwise it leaves the request to the loop | Always waking the loop, which costs every reply of a thread pool a wake-up |
| How do stored coflows reach the node? | Over a socket pair, through the daemon's own client server | Direct calls. They would need a second implementation of file sources, verified reads and the lifetime of borrowed bytes, for a path whose cost is the disk's |
| Who handles signals, the descriptor limit and the allocator? | `coflowd`'s `main` | A library that does so breaks its host process |

The second choice gives up part of [client-without-locks.md](client-without-locks.md): the loop can wait for an
application thread that was descheduled while it held the node. The standby threads still give the notice.

A callback runs on the node's thread, so a slow one delays the node, and its time is charged to the node's CPU
capacity. Handlers are exempt; see [blocking-handlers.md](blocking-handlers.md).

## What embedding gains by itself

Processes on one 32-core VM. In the first two rows both kinds of shard ran at the same time in one cluster, with
300 requests a second and replies of 1 KB, beside other work; two runs.

| | Through `coflowd` | Embedded |
|---|---|---|
| A shard's wake-ups for each flow | 3.05 | 1.04 |
| A shard's CPU time, µs a flow | 167, 193 | 70, 82 |

[gather-cpu.md](gather-cpu.md) has whole clusters, and the comparison with gRPC.
