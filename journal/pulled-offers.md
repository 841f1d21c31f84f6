# The unscheduled allowance, and pulled flows

**Problem.** On fanin the receiver's port was busy whenever it had work (idle for 0.03 s of 8), and
still the result was 4 points below the fluid model. First datagrams were the cause. They arrive when
a coflow starts, whatever its deadline, so they take the port from more urgent coflows.

## The allowance

Simulator, fanin seed 11 (fluid 95.1%). The allowance is a share of the timeout, in port time:

| Share | On time | Control datagrams a flow | Dropped |
|---|---|---|---|
| 4% (first guess) | 91.0 | 2.45 | 0.04% |
| 2%, spread over a window three times as long | 91.9 | 2.48 | 0 |
| 1% | 92.8 | 2.49 | 0 |
| 0 (only the bytes that save a datagram) | 93.3 | 3.35 | 0 |

A larger port buffer (91.1) and planning with a 10% or 2 ms margin (90.6, 90.9) did not help at 4%.
The default is 0.5%, but at least 0.7 ms: the facebook trace, with deadlines of a few milliseconds,
gained 1.7 points at 3%. On fast links the cap of 6 port buffers applies first; see
[full-fast-port.md](full-fast-port.md).

## Pulls

Even a bare Offer is 123 bytes. Adding that to each flow, and 0.6 ms of latency, in the fluid model costs 1.0 point on fanin
and 1.5 on crossed, and on crossed's busiest port a third of the time went to bytes that no grant had
asked for.

If the receiver knows every sender, small flows need not announce themselves. About 16 do, as a sample
for the size estimate, and so does every flow above 5,600 bytes. The receiver pulls the others when
their coflow's turn comes, and each arrives whole, with its Offer.

| Simulator, seeds 11 and 12 | Without | With | With 32 samples | Fluid |
|---|---|---|---|---|
| fanin | 93.0 | 94.3 | 94.3 | 95.1 |
| fanin, load 1.5 | 87.0 | 88.7 | 89.1 | 90.0 |
| crossed | 84.3 | 85.5 | 85.9 | 93.5 |

(The first two columns planned with 96% of the port, the third with all of it, which by itself gave
94.3, 88.9 and 86.4. So more samples gain nothing.) On the facebook trace, pulls at 1 Gbps cut control
datagrams from 3.1 to 1.9 a flow but lost 0.7 points, so they are used only where a coflow's Offers
would take 200 µs. At 10 Gbps that needs about 2,000 senders: **this is a gain for slow links only.**

## Why it is off by default

A sender cannot tell from the spec whether it is the listed host. A retried task on another host would
wait for a pull that goes elsewhere, until the deadline. A Bloom filter in the spec would take 400
bytes, and an earlier fallback gives the gain back on exactly the overloaded ports. So the job must
promise it, with `has_fixed_senders`. `bench` and `sim` do, because a trace fixes each flow's host;
`--movable-senders` measures the other case, and docs/performance.md gives both.

The fallback was measured: a waiting flow announces itself after a share of the timeout, which also
bounds the delay of a moved flow. Simulator, fanin at load 1.5, seeds 211 and 212:

| No pulls | After 10% | After 25% | After 50% | Never |
|---|---|---|---|---|
| 86.2 | 86.5 | 87.1 | 87.5 | 89.0 |

On a full port most coflows wait for most of their timeout, so any prompt fallback loses the gain. The
receiver could tell each listed sender to keep waiting, but that costs a datagram and a wake-up for
each waiting flow, and still delays a moved flow on an idle cluster; it was not built.

A pull that arrives before the Send is remembered, and that flow then announces itself with the usual
spreading. Honouring it would release a whole coflow at once after the senders' compute time.
