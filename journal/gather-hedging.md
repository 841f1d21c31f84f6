# Relays, retries, hedges and expiring grants

**Problem.** A gather ends with the slowest of hundreds of hosts, and its lead cannot send hundreds of
requests quickly. Every remedy adds load, which must not deepen an overload.

Figures are from the simulator with tuning seed 11. "Noisy VMs" is 448 hosts at 10 Gbps with a 4 ms round trip,
on which a host loses up to 70% of its 8 ms periods; unrelated changes move it by about 0.4 points.

## Relays

| Percent on time; median latency | Direct | **Relays** |
|---|---|---|
| incast, 100 Mbps | 99.6; 14.6 ms | 100; 11.9 ms |
| The same with 0.1% loss and 10 ms handlers | 91.8; 35.8 ms | 97.3; 28.7 ms |
| fanin | 94.2 | 94.0 |
| Noisy VMs | 79.9 | 79.6 |

Relays pay where the requests are the lead's bottleneck. On noisy VMs a stalled relay delays its whole group,
which cancels the gain at the model's 20 µs for a send. In an earlier version, relays alone cost 1.4 points
there (77.2 against 78.6). Choosing the fastest host as the relay won back 0.9, asking a silent group directly
0.8, and both together no more than either.

## Hedging

| 3 replicas, percent on time | No hedges | **Hedges** | Extra requests |
|---|---|---|---|
| 1% of calls stall for 100 ms, and one host dies | 72.2 | 100 | 1.7% |
| Noisy VMs | 83.3 | 91.4 | 3.0% |

The first rule hedged at four mean deviations. On separate machines it used 0.65% of its 4% budget, and too
late for short deadlines. These runs on noisy VMs share an earlier core:

| Rule | On time, % | Hedges, % |
|---|---|---|
| At one deviation once less than 3 slow responses fit before the deadline | 88.8 | 3.3 |
| The same, always preferring the first replica | 87.3 | 3.7 |
| The same, once less than 1.5 fit | 88.9 | 2.4 |
| **At the mean, once less than 1.5 fit** | 89.5 to 89.9 | 3.1 |
| At the mean, once less than 1 fits | 88.5 | 2.6 |
| No budget, and hedges before the mean | 91.1 | 7.3 |

So the budget is best spent early on the few gathers with short deadlines. A part of the bucket is kept for them.
When that part was 51 of the initial 64 tokens, gathers with long timeouts waited out 100 ms stalls; it is now 32.

The first replica selector avoided a late host for a fixed, doubling time. It blamed hosts for the delays of their relay
and of the lead. It now averages each host's delay beyond the first response of its group.

## Retries

A response earns a quarter of a retry, and an answered retry one and a half, so a lead that hears nothing sends
four retries a round instead of 400. Two mistakes showed only in directed tests, not in any on-time share:

- A host whose call was started by a retry answered "running", which hid that the retry had been useful. After a
  partition the lead stayed at four retries a round. That answer is now "started".
- A shard with a half-received reply did not count as unannounced, so its retry never got a turn at the port, and a
  restarted sender was never asked again.

## Expiring grants

A grant expires 90 ms after its issue, but a sender does not know how long a frame took. The peer layer's bound on
the lead's clock must allow for clocks 18% apart, so after 2 s of silence it cannot see a delay of 300 ms. Overloaded
machines showed splits of that length.

`GrantClock` instead assumes 0.02% for requests. If that is wrong, a request seems old and grants nothing, and the
sender announces its reply. The grant that answers was issued after that announcement, which corrects the offset.
With clocks up to 8% off, second grants on uniform traffic rise from 0.06 to 0.12 a flow, and all gathers complete.

The first reading was the weak point. It came from the lead's first request, however delayed, which broke P3 in about
one campaign seed in a few thousand. It now comes from a Pong that returned within 100 ms. My first version of
that left the Pong's time at zero. The simulator starts without handshakes and hid the bug; on 2,000 hosts on
separate machines, second grants rose from 1.6% to 7.5% of the flows, which matches one for each pair of hosts.

This strict estimate must not be used as a measure of queueing. While shedding used it, an idle cluster with slewed
clocks shed 73% of its gathers.
