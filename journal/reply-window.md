# Bounding the replies that can collide

**Problem.** The lead paced its requests at the port's rate, but a request's grant takes effect when its handler ends. Gathers
whose handlers take 3 and 8 ms, and which start 5 ms apart, then send at twice the port's rate into a buffer that lasts 0.1 ms.
On varied-handlers, 0.4.0 dropped 2.7% to 3.8% of the datagrams. A second fault had the opposite effect: a node that polls every
100 µs could reserve only 63 µs of port time in each poll.

Figures are from the simulator with tuning seed 11: 1 s of varied-handlers, and 2 s of `aggregator` with a poll every 100 µs.
*Jitter* adds a round trip of 300 µs and `jitter_us=300`. Cells are percent on time, with percent dropped in parentheses.

## Designs

| Design | varied-handlers | Datagrams a flow |
|---|---|---|
| 0.4.0: paced requests | 99.27 (2.71) | 5.06 |
| Paced requests; a late reply is charged to the pacer again while other flows are being granted | 99.47 (0.36) | 5.08 |
| A window on the bytes that requests have granted, with announcements beyond it | 99.54 (0.43) | 5.37 |
| Both | 99.80 (0.12) | 5.34 |
| **Both, with [retries timed by the gather's own replies](gather-retries.md)** | 100 (0.15) | 5.55 |

I expected the window to do most of the work. The second charge does as much, at no cost in datagrams: many of the drops were
grants to announced replies, which the pacer issued at the full rate while late replies arrived unaccounted. The window is still
needed as the only bound that holds however the handlers end. With it, 400 replies of 12 KB that wait for one instant lose nothing,
even in the service's first gather, where 0.4.0 lost about 1,500 datagrams. So the detection of such services is deleted.

Time slots at the senders were not built. A random delay gives Poisson arrivals at best, which the handlers give already, and
does not stop two gathers from overlapping. Assigned slots need clocks that agree within about 10 µs, and a timer wake-up for each reply.

## The size of the window

It is 0.6 buffers, plus what the port carries in a multiple of the handlers' standard deviation. The deviation is the smaller
of those of the handler times and of the end times, so a barrier counts as none. The history supplies a low estimate.

| Variant | varied-handlers | Second grants a flow |
|---|---|---|
| 1 deviation | 99.87 (0.06) | 0.62 |
| 1.5 deviations | 99.80 (0.12) | 0.57 |
| 2.5 deviations | 99.74 (0.29) | 0.49 |
| 1.5; no wait for room in the window | 99.60 (0.17) | 0.57 |

The default is 1.25. Without the wait, `uniform` has 0.21 second grants a flow instead of 0.05, because the window fills before the
sample returns. The wait is 1.6% of the timeout. That alone would be a second for a timeout of a minute, so a retransmission timeout caps it.

Three mistakes showed up in the test with a barrier. The sample was reserved at the typical size, although it could use its whole grant.
The announcements of the other shards had no room. And the deviation of the network's delay includes the queue at the lead's own
port, so each overflow enlarged the next window; one buffer's time is now subtracted from it.

## A node that polls rarely

Each row takes one change away from the first.

| Variant | `aggregator` | With jitter |
|---|---|---|
| **All changes** | 100 (0.17) | 99.85 (0.80) |
| Requests are not reserved one wake-up ahead | 94.55 (0.06) | 91.35 (0.12) |
| The headroom stays full on a busy port | 100 (0.05) | 91.85 (0.24) |
| No headroom | 100 (1.50) | 99.05 (1.89) |
| No window | 100 (0.22) | 99.78 (0.80) |
| 0.4.0 | 90.33 (0.20) | 89.53 (0.39) |

The handlers smooth a burst of requests, so a poll may reserve up to their spread ahead. That replaces the rule by which the
headroom enlarged the port's burst limit. With jitter, seed 12 has only 97.3, and 99.1 even behind a 4 MB buffer.

## Special cases that were tested for removal

| Rule | With it | Without it | Kept |
|---|---|---|---|
| A stable history can demote a gather before its sample; 7 times a port's capacity | 21.4 | 21.3 | No: it demoted 8 KB after five gathers of 4 MB |
| Early release for slow handlers on a busy port; fanin with 10 ms handlers | 90.2 | 85.5 | Yes |
| Grants wait until released handlers should have ended; the same | 90.2 | 89.9, and 0.1 more datagrams a flow | Yes |
| A full sample grant if the CPU is the bottleneck; 5 times its capacity | 29.4 | 20.6 | Yes |
| Grants wait for the sample on a contended port; `aggregator` with jitter, seed 12 | 97.8 | 96.6 | Yes, for 1.6% of the timeout instead of 12.5% |

## Thousands of gathers at once

Each start summed the work of all running gathers; the plan now keeps that sum. But each poll of the port still visited every
gather. So at most 256 are planned, and beyond 64 a gather that only awaits small replies leaves the plan. Such a gather cannot be
admitted, and demoting it would free nothing. A plain limit on running gathers would have capped a lead with 100 ms handlers at
2,560 gathers a second.
