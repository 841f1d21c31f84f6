# The round trips of a gather on a long path

**Problem.** On separate machines, with round trips of 3 to 10 ms, few gathers with timeouts under 30 ms were on time. Every serial round trip beyond the first matters there, and bare UDP has none.

Figures are from the simulator, with 400 hosts at 10 Gbps. The *long path* has a round trip of 3 ms, `jitter_us=1000`, an MTU of 9,000 and a port buffer of 1 MiB. Each cell is one run.
A lead with an unlimited buffer sends every request at once, as bare UDP does.

## An idle lead

A gather that fitted in the window divided it equally among its replies. But their sizes vary, so the largest few needed a second grant although their sum fitted.

| `uniform` on the long path, seed 13 | Second grants a flow | Datagrams a flow | p50, p90, p99, ms |
|---|---|---|---|
| Equal shares | 0.059 | 2.47 | 15.2, 21.4, 25.6 |
| **Grants exceed the window by four times the network's spread** | 0.007 | 2.40 | 14.2, 18.5, 24.2 |
| That, only if the window holds a high estimate of the gather | 0.003 | 2.39 | 14.4, 20.0, 24.8 |
| An unlimited buffer; seed 11, and a longer run | 0 | 2.24 | 13.8, 16.4, 19.7 |

The share on time was 99.8% to 99.9% in the first three rows. The gain has two limits, both found by trying it without them:

- With a round trip of 300 µs, as much jitter and a buffer of 128 KiB, drops rose from 0.6% to 4.6%, and p90 from 9 to 14 ms. There a loss costs several second grants. So the round trip must be at least 1 ms.
- On a busy aggregator with that jitter, three of six seeds fell from over 99% on time to about 95%. So the port must have been idle for 100 ms.

With a buffer of 128 KiB on the long path, second grants still fall from 0.050 to 0.021, but drops rise from 0.06% to 0.13%, and p99 from 36 to 45 ms.

## A busy lead

Requests waited for the sample for 1.6% of the timeout, which is less than a long round trip. They then left with unknown sizes, and each reserved its whole grant. A gather of 50 KB could so take 8 ms of the port.

| `aggregator` on the long path, seed 11 | On time, % | Second grants a flow | p50, p99, ms |
|---|---|---|---|
| Before | 95.9 | 0.33 | 53, 246 |
| Requests of unknown size reserve only their expected size | 96.3 | 0.11 | 25, 151 |
| **They wait for the sample's usual delay, up to a quarter of the timeout** | 97.3 | 0.07 | 26, 98 |
| Both | 97.8 | 0.06 | 25, 87 |

The smaller reservation doubled the drops on a short path with jitter, so it was not kept.

## The headroom of a busy port

Spare port time fell only as the plan approached a quarter of the timeout, so a port at two thirds of its rate kept a queue of tens of milliseconds. It now reaches its minimum when other coflows wait for 2 ms.

| `aggregator` behind 128 KiB, seed 11 | A poll every 100 µs: p99, ms; dropped, % | Every 300 µs: on time; dropped, % |
|---|---|---|
| Before | 100; 0.45 | 89.5; 2.0 |
| **The minimum from 2 ms** | 55; 1.1 | 91.3; 4.5 |
| Always a headroom factor of 0.5 | 48; 2.0 | 90.1; 3.9 |

`fanin`, `incast`, `synchronized`, `uniform` and `varied-handlers` are unchanged. With jitter of 300 µs the aggregator has two states, before and after these changes: most seeds have over 99% on time, and about one in five has 90% to 97%, with a p50 of 70 to 90 ms.
That state is undiagnosed.

## What did not matter

On one machine, an idle lead's p50 was the same without any pacing: 4.2 ms, against 2.2 for the minimal program. The shards' CPU time explains it.
