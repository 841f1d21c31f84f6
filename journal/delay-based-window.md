# One delay-based window instead of three controllers

**Problem.** The ingress port has separate controllers for a slow path, a shared uplink and the size of bursts. Swift
handles all congestion with one window that follows a target delay. One mechanism would be easier to trust than three,
two of which had been found to [interfere](shared-uplinks.md#collapses).

## The rival

`lab/experiments/delay-based-window.patch` keeps one window for the queries of a port; demoted queries and bulk
coflows already have windows of their own. Each probe's round trip is compared with a target, which is the longest
unqueued round trip plus 1 or 3 ms. Below it, the window grows by one datagram for each window of bytes. Above it, the
window shrinks by 0.8 times the relative excess, at most by half and once in a round trip. The plan and the pacer both use
the window divided by the target. The other three controllers are off.

## Results

Simulator, percent on time, the median and the worst of seeds 2, 11 and 12. The first five rows are `fanin` on 128 hosts
with real ports of 200 Mbit/s. Racks run for 1.5 s on 240 hosts. The separate controllers are those of commit fc65ee4.

| Case | Separate controllers | Window, 1 ms | Window, 3 ms | 1 ms, 4 times the increase | 3 ms, with the limit on a query's size |
|---|---|---|---|---|---|
| `link_mbps` is right | 92.5, 92.2 | 90.5, 89.9 | 92.0, 91.9 | 90.4, 89.8 | 92.0, 91.9 |
| 2 times too high | 92.0, 91.8 | 81.9, 81.8 | 86.9, 86.0 | 80.0, 79.8 | 88.4, 87.6 |
| 50 times too high | 90.5, 90.2 | 81.4, 78.7 | 87.3, 81.1 | 78.1, 77.1 | 67.2, 64.5 |
| The rate halves midway | 82.0, 80.4 | 74.5, 70.6 | 75.7, 72.8 | 74.4, 71.1 | 75.9, 73.7 |
| 50 times too high, 2 ms, no DSCP | 91.1, 90.8 | 84.3, 84.0 | 86.8, 84.6 | 81.6, 81.4 | 86.8, 84.6 |
| Racks, gathers | 84.3, 67.0 | 82.1, 81.2 | 85.1, 82.7 | 80.4, 73.9 | 84.2, 83.9 |
| Racks, stored | 87.0, 85.6 | 68.0, 39.8 | 58.2, 49.2 | 50.3, 47.2 | 84.8, 84.7 |

The separate controllers stay. The window misses the target of 3 points on every wrong rate, and stored coflows collapse
under it on racks. Only four variants were tried, so a better tuned window may exist.

My explanation, which I did not test, is that a demotion is final. A window oscillates around the capacity, which costs a
stream nothing, but a plan demotes coflows at each trough and cannot take that back at the peak. The path estimator
measures the rate instead of searching for it. A window also limits only granted bytes, and a stored coflow's
first datagrams need no grant.

I expected the window to lose on racks with gathers, because a low rate rejects urgent coflows and not large ones. It
was as good as the limit on the size there, and had no collapse.

## Other candidates for deletion

Simulator, one seed each.

| Without | Case | With | Without | Decision |
|---|---|---|---|---|
| `PortMeter` in the plan | The 27 runs above; crossed, dense and facebook | | Within 0.3 | |
| | `aggregator` with a Poll every 400 µs: gathers, stored | 59.8, 86.2 | 56.6, 81.1 | Kept |
| `DemotedTrafficWindow` | Racks, gathers | 84.4 | 42.8 | Kept |
| The uplink's slowdown | Racks, gathers | 84.4 | 73.6 | Kept |
| A bulk coflow's second window | | | | Replaced by the [bulk throttle](bulk-throttle.md) |
