# When a gather's requests leave, and what they grant

**Problem.** The request is the only grant that a small reply should need. But the lead sends it before
it knows the reply's size, or when the handler will end. Granting too much overflows the port or takes it
from a more urgent coflow; granting too little costs a round trip and two datagrams.

Figures are from the simulator, with tuning seed 11, unless labelled otherwise. Unrelated changes move an
on-time share by about 0.15 points, and by 0.3 on hot-senders. The fluid model has 94.8 on fanin, 90.25 at
load 1.5, 96.3 on mixed and 90.1 on hot-senders.

## What the protocol's shape gains

| fanin, 100 Mbps | On time, % | Datagrams a flow |
|---|---|---|
| Stored coflows, whose job's own request is not counted | 91.4 | 4.06 |
| The same with free syncs | 91.6 | 4.06 |
| Gathers, so no receipts and no sync, but requests without a grant | 93.6 | 3.88 |
| **Gathers whose request is the grant** | 94.0 | 2.84 |

The largest step is that a waiting gather's small replies stay silent. A stored flow must announce itself,
out of turn.

## Holding requests, or sending them without a grant

Both are built, as the two ends of one parameter: `--set min_hold_share=1` always holds, and
`max_hold_share=0` never does. Cells are percent on time, and datagrams a flow.

| Workload | Always hold | Never hold | **By the service's history** |
|---|---|---|---|
| fanin | 94.1; 2.84 | 93.6; 3.88 | 94.0; 2.84 |
| fanin, load 1.5 | 89.6; 2.63 | 89.0; 3.67 | 89.3; 2.63 |
| fanin with 10 ms handlers | 84.1; 2.77 | 91.4; 3.88 | 90.3; 3.42 |
| stragglers | 92.9; 3.39 | 96.1; 4.44 | 95.9; 4.00 |
| heavy-tailed | 92.1; 3.96 | 93.2; 4.91 | 93.2; 4.78 |
| hot-senders | 88.9; 3.75 | 89.6; 4.68 | 89.5; 4.49 |

Holding saves a datagram a flow, and a demoted gather never starts most of its handlers. But it hides a
slow handler or a huge reply until the gather's turn, which on a full port is the last moment. So requests
are held until twice the service's slowest recent handler time before the deadline. They are released almost
at once if the service has had outliers, or if its handlers are slow and the port is busy. With 10 ms
handlers that still loses a point to never holding, because a gather that starts on a quiet port holds.

## Grants in requests on a fast port

[reply-window.md](reply-window.md) has since replaced the rules of this section, except the spare port time.

At 10 Gbps a 128 KiB buffer lasts 0.1 ms, far less than handler times vary. Requests at line rate thus
give random arrivals at a utilization of 1.

| Change, in order | Dropped, %: uniform | With 10 ms handlers | 400 x 12 KB |
|---|---|---|---|
| A first burst of one window, then line rate | 0.55 | 5.3 | 0.58 |
| Spare port time of 6 x size / buffer for each reply; early grants paced at their full size | 0.07 | 2.1 | 0.49 |
| No first burst beyond the buffer; a late reply delays further grants | 0.02 | 0.9 | 0.04 |

The runs with 10 ms handlers also have 0.1% random loss.

**Send offsets were not built.** An offset from the request's arrival has passed before a slow handler ends.
One from the handler's end delays a reply exactly as a later request would, but costs each sender a timer
wake-up and cannot be preempted. Pacing the requests does fail for handlers that wait for a common instant.
The lead sees that from the reported handler times, and then grants at most one buffer in total. In the test of
400 such replies of 12 KB, the first gather loses about 1,500 datagrams and the later ones none.

**Long paths.** The first version let only a window of requests go before it had a sample. On separate
machines that second round cost 5 to 77 ms. Replies there arrive spread over many milliseconds, so the
budget now includes what the port drains in three mean deviations of the response time. In the simulator's
model of those machines, second grants fell from 0.17 to 0.02 to 0.04 a flow. The same factor on the handlers'
own deviation dropped 0.7% of the datagrams on a short path, so that deviation counts half.

## The distance to the fluid model

I first tuned the obvious parameters, on fanin at load 1.5, and all were within noise of 89.0: samples of 32
or 64 (89.1, 88.9), no requests for hopeless gathers (89.1), no relays (88.9), later admission (89.0).
A fluid model of one port at load 1.3, with 60,000 coflows, then priced each imperfection by itself:

| Imperfection | Cost in points |
|---|---|
| Sizes estimated from 16 replies | 0.4 |
| Sample bytes out of turn, up to 0.5% of the timeout | 0.35 |
| Only the sample's 16 headers out of turn | 0.1 |
| 9 more header bytes a flow | 0.1 |
| Starting 1 ms late; ending 1 ms early | 0.05 each |

So the sample's allowance is now 0.1% of the timeout. A larger sample for large gathers lost in headers what
it gained in precision. Smallest-first within the slack, and a safety factor on large coflows, both lost.
Exact sizes, read from the trace, gained 0.2 to 0.6 points in the simulator. Relays could collect them and
report one sum, at two more datagrams a flow; that was not built.

A wrong guess: the model said that the estimate's margin does not matter, so I removed it, and fanin fell from
94.3 to 93.4. The real plan sees the estimate after every reply from the eighth on, and any one high value
demotes for good. The margin is one standard error until the sample is whole, and then half of one. It stays at
one for a service with outliers, which gained 0.7 and 0.1 points on two seeds of heavy-tailed.

Counting idle time showed that the busiest port idled for 2.5% of the time in which it had work. The pacer
kept the worst case of each grant that was made before the sample. Returning it left 0.8%, and gained about 0.2
points. Also refunding every idle gap gained nothing more.

**mixed** stays 1.3 to 2.0 points below the fluid model. Its gathers alone miss 52 times against the model's
45, and adding the fan-outs or the bulk shuffle adds at most 3 to that gap. Adding the stored shuffles makes it 110 against
88, presumably because each of their flows announces itself out of turn. Less unscheduled payload for them gave
+0.2 and 0.0 on two seeds; spreading their announcements more, or less, gave nothing. No
unscheduled payload at all for their flows above 150 bytes gave +0.3 on both seeds, for 5% more datagrams. That would
not close the gap, and stored coflows are limited by CPU on real hosts, so it was not kept.

## A sender's port as the bottleneck

hot-senders first had 89.1. A retry to a busy sender made it announce its reply again, which revoked the
grants that were waiting for their turn. The sender now answers that the reply is queued: 89.5 to 89.9.

Senders' proposals do not change the on-time share there (89.5 with and without), because the sender's own pass
already serves its victim last. They move the median notice of a demotion from 0.39 to 0.79 of the timeout,
and halve `at_risk`.

## `at_risk` against the on-time share

On a full port about 0.7% of the gathers end within the library's guard before the deadline, so their callers
get a false `at_risk`. Planning to end earlier removes those, at the price of real misses. Means of three
fanin traces at loads 1 to 1.5:

| Planned end | On time, % | `at_risk`, % |
|---|---|---|
| **The deadline** | 91.54 | 0.78 |
| One guard earlier, until a tenth of the replies are in (`lab/experiments/gather-notice-margin.patch`) | 91.47 | 0.44 |
| The same, until half are in | 91.24 | 0.27 |
| 0.6 guards earlier throughout | 91.25 | 0.20 |

The target of 0.3% would cost 0.3 points of the main metric, so it stays missed.
