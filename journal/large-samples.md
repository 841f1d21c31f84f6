# A large gather after small ones

**Problem.** In `compare_probes.py --rate 400`, a gather's replies total 50 KB to 5 MB at random. Jitter makes the reply window about 3 MB there, so the usual gather fits, and all its requests left at once with equal shares of 12 KB.
In the slowest 2% of the gathers, which had 4 MB, 73% of the replies then needed a second grant. Each costs the lead a datagram and a transfer, and its sender another wake-up.

## Designs

The machine's speed changes by the minute, so each gather drew its variant at random, within the same runs. Embedded nodes, 400 hosts on 32 vCPUs, six runs of 10 s, of which one was disturbed. That run is most of each p99.

| Variant | p50, p90, ms | Above 2.5 MB: p50, p90 | Its second grants for each reply |
|---|---|---|---|
| Equal shares, as in 0.7.0 | 5.1, 14.0 | 10.5, 21.8 | 0.24 |
| The bound: all requests at once with unlimited grants, which a real port would drop | 4.6, 10.7 | 6.6, 12.7 | 0 |
| A sample of 16; the others follow at the port's rate, each reserving its whole grant until the size is known | 5.2, 12.5 | 8.1, 16.8 | 0.02 |
| **The whole window for as many high grants as it holds; the others wait for the first 8 replies** | 5.1, 11.8 | 7.9, 16.3 | 0.03 |
| The same with grants of at most four shares | 5.0, 12.1 | 7.9, 15.5 | 0.04 |

A high grant is twice the size that is two mean deviations above the history's mean, and more while the history is short. The first replies are back after 0.7 ms, while their relays are still forwarding. So the typical gather loses nothing there.
In the simulator (`uniform`, 400 hosts, `--rtt 300us`, `jitter_us=500`, `mtu=9000`, `datagram_cpu_us=6`) its p50 rises from 7.1 to 7.9 ms, its p99 falls by 3% to 15%, and drops fall from 0.47% to 0.23%.

Even the bound has three times the p50 of bare UDP. So the rest of the distance to that is not in the grants.

## Where a sample must not be used

- **On saturated CPUs** the sample took 11 ms, the window filled with the whole grants of the other requests, and 30% of all replies got a second grant. That is why an earlier patch, which only sampled more often, gained nothing near saturation.
  The lead now adds twice its timers' lateness to the sample's time, and samples only if that is shorter than the window's. If the sample is late all the same, the other requests get equal shares.
- **On a long path** a round trip costs more than the second grants, and the window is [overcommitted](gather-requests.md) instead. The simulator's model of separate machines has only 0.012 second grants for each reply.
  The base round trip alone took a path of 10 ms for a short one after its first gather, so the replies' delay counts too.
- **On a slow link without jitter** the first version raised the second grants of `fanin` from 0.25 to 0.30 for no gain.

## Not built

- **Second grants through relays.** They would cost the lead 16 datagrams instead of 180. But a round through relays takes 3 ms on that machine, against 0.7 for the sample, and wakes each sender again.
- **Senders that delay a large reply** by its size times its position, without any second frame. The largest reply at a late position would end at 2.7 times the gather's wire time.
- **Grants that fall with the position,** as the window divided by it. If replies above their grant send nothing, the expected bytes equal the window for any size. But 40% of the largest gathers' replies would still need a second grant.
