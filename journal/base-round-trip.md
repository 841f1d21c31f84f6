# Measuring the base round trip

**Problem.** The path estimator and the window for demoted queries compared each probe with 2.5 times `initial_rtt`.
On a longer path every probe looked delayed, so the delivered rate was taken for the capacity. The port then paced
at 95% of that, measured the result, and so on downwards.

The test is 150 gathers of 20 replies of 100 KB, one every 48 ms, with timeouts of 100 ms. That is 35% of a 1 Gbit/s
link. The figures are single runs of 21 daemons on 8 CPUs of one machine, whose shaped links add the delay.

| Base round trip | On time at 0.5 ms, % | At 2 ms, % |
|---|---|---|
| `initial_rtt`, as in 0.4.0 | 93.3 | 0.7 |
| The median of probes from an idle port | 100 | 0.7 to 2 |
| **The same, started from the handshakes, and raised by a series of delayed probes from a busy port** | 100 | 100 |

The two additions of the last row were not measured apart.

On 24 VMs, whose round trip takes 2 to 3 ms, the same gathers were 98.7% and 100% on time with 0.4.0, and twice 100% now. Their median
latency fell from 51 ms to 29 and 27.

## Options

| Source | Why not alone |
|---|---|
| The least round trip of any probe | It selects a daemon on the same machine, and on a port that is overloaded from its start it includes the queue. Not built |
| The shared `RttEstimator` | Its samples from grants assume that the pacer's backlog is the port's, which is false exactly when `link_mbps` is too high. It rose by at most 3% a sample, so 20 handshakes left it at 0.18 ms |
| Probes when both ports are idle | Correct, but the port may never be idle |

## Wrong guesses

I expected the idle probes to suffice. At 2 ms the first gather already slowed down so much that it overlapped the
second, and the port was never idle again. A wrong estimate must not be able to suppress its own correction, so a port
that is limited by an estimate now probes while it is busy. The same rule follows a path that becomes longer during a
run, which `LongPathTest` checks.

The simulator hid the fault. With a 2 ms round trip, 0.4.0 completed 99% to 100% of the same gathers there. Only the
latency showed it: 58 ms at the 90th percentile, for 17 ms of port time.
