# The replay's own cost on separate machines

## Problem

On 250 machines a coflow has senders on about 160 of them, so each machine receives about 1,900 specs
a second for its 3,000 Sends. Each spec cost two datagrams through the tunnels that coflow uses, and
two wake-ups before the `Send`. The replay also polled for Reads to verify every millisecond, and a
lead sent its 160 datagrams before its `Open`, under the lock that the receiving thread needs.

## Changes

- Every machine has the trace, so it knows which spec is overdue, and requests it every 20 ms.
  Acknowledgements ride on other messages. They remain so that a replacement machine is not sent a spec
  that its predecessor acted on; only those of bulk coflows, which live that long, are sent at once.
- A lead answers a request for a spec that it does not hold, and the requester then waits 250 ms.
  Otherwise every machine would ask 50 times a second for each coflow that was never opened.
- The thread that receives a spec runs the shard's replay itself, unless another thread is running it.
- Another thread sends a lead's specs, and the forwarder of Reads blocks on an eventfd.

## Result

Processes on one machine: 24 replays with 4 daemons and 2 shards each, in a network namespace; 1,000
coflows a second of 24 flows. Three alternating runs, per replay. The changes were not timed apart.

| | Before | After |
|---|---|---|
| Datagrams between replays, per second | 1,216, 1,218, 1,222 | 653, 655, 658 |
| Wake-ups of the receiving thread | 1,143, 1,219, 1,062 | 615, 625, 556 |
| Wake-ups of the shards | 940, 977, 901 | 463, 468, 445 |
| Wake-ups of the forwarder, the monitor and the other threads | 1,495, 1,542, 1,464 | 680, 688, 655 |
| `replay_cpu_us_per_flow` | 296, 297, 283 | 201, 206, 189 |
| Median `send_lag_ms` | 0.57, 0.54, 0.77 | 0.51, 0.54, 0.97 |

## Not built

| Option | Why not |
|---|---|
| Create and distribute specs ahead of time, in batches | It removes nearly all remaining datagrams, but senders would start without the job's RPC, which changes the latency that is measured. |
| Read the socket only when a spec is needed | The median flow is ready 0.34 ms after the start, before its spec can arrive. |
| A longer period for the stall monitor (500 wake-ups a second) | It is evidence for the checker. |
