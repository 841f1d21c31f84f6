# Where a service's handler runs

## Problem

A shard's handler is the job's own code. It may take a microsecond, compute for 10 ms, or block on a nested
gather. Two requirements pull in opposite directions:

- A request should wake one thread. On a virtual machine a wake-up costs about as much as everything else
  that the shard's node does for a flow.
- A slow handler must not delay the `at_risk` of the same client's gathers (promise P2). In an embedded
  node it must not stop the node either, because the node also relays other hosts' requests, tells leads that
  a handler is still running, and may serve other jobs.

## Options

All figures are from processes on one 32-core VM that also ran builds (load average about 50). To cancel that
noise, the variants ran at the same time in one cluster: 45 embedded shards, dealt round-robin to the
variants, each answering 300 requests a second with 1 KB. CPU time is the shard's, from `schedstat`; two runs.

| Option | CPU µs a flow | Wake-ups a flow | A blocked handler stops the loop |
|---|---|---|---|
| On the I/O thread, like a callback | 63.6, 73.4 | 1.06 | Yes |
| On a worker thread, which also sends the reply | 109.8, 120.0 | 2.15 | No |
| **On the I/O thread, with a spare thread that takes the loop over** | 65.1, 72.8 | 1.07 | No |

The chosen design is leader/followers with a lazy promotion (`client/loop_handoff.h`). Before a handler, the
loop's thread marks the loop as released, and enables the loop's epoll descriptor in a second epoll set, on
which the spare threads sleep. Afterwards it reclaims the loop and disables the descriptor. So a spare wakes
only if an event arrives *during* a handler, and takes over only if the handler has run for 0.1 ms. The two
`epoll_ctl` calls are within the noise above; a profile on separate machines charged them 2.3%.

A handler that replies and then goes on blocking must not hold its reply back. `Reply` therefore never leaves
work for "after the handler": it writes to the daemon's socket, or runs the embedded node, on the spot. Only the answers of a
[batch](working-set.md#batches) wait, and a timer bounds that at 0.5 ms.

Not built:

| Option | Why not |
|---|---|
| A watchdog timer set around each handler | Setting and clearing a kernel timer for each request cost 4% to 7% elsewhere; see [gather-cpu.md](gather-cpu.md) |
| A watchdog that polls every 10 ms | At 375 requests a second it adds a quarter to the wake-ups, and still lets the node stall for 10 ms |
| Two threads that wait on one epoll set | With level-triggered descriptors, most events would wake both |

## What I got wrong

- The first API made the handler a callback, so that it never overlapped with other callbacks. That cannot
  keep P2: an aggregator whose handler blocks would get no `at_risk` for its own gathers. Handlers and
  callbacks are now separate, and a handler may call the blocking `Gather`.
- I assumed that the node's limit on calls bounded the queue behind a busy handler. The node forgets a call at
  its deadline, so a handler that never returned let the queue grow for ever. A cancelled call now leaves it.
- One reply from the node can hold hundreds of results. A callback that destroyed its client left the rest of
  that batch to run afterwards. A test on embedded nodes found it.

## The queue is visible to the node

The library answers every call exactly once and reports when its handler started. The node thus knows each
call's queueing delay, which [shedding.md](shedding.md) uses, without a message for the start.
