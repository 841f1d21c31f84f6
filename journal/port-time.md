# Where the port time goes

**Problem.** crossed, dense and facebook were 4 to 7 points below the fluid model, for unknown reasons.
I logged every delivered datagram, summed each port's time by purpose, and read the datagrams of
coflows that the fluid model completes and the simulator missed. All figures are from the simulator.
Unless a seed is named, they are means of two tuning traces (seeds 211 and 212; fluid: crossed 91.6,
dense 77.9, facebook 92.3, fanin at load 1.5 89.8). Noise is about 0.2 points, and 0.5 on dense and
facebook.

## A priority inversion in the sender's own link

On crossed, short coflows missed by one datagram that had been granted 30 ms earlier. Its sender was
also sending a fan-out, whose flows need no grant and used switch queue 6. The sender's pacer always
keeps a few datagrams in the link, so a granted datagram in queue 4 waited there until the fan-out
ended. The scheduler had sent it first; the link's strict priority undid that.

Those flows now use the deadline queue: crossed (seed 12) rose from 87.0 to 88.7, and its admitted
misses fell from 20 to 1. Doing the same for fan-ins gained nothing, and raised the drops at a full
10 Gbps port from 0.08% to 0.78%.

The earlier rule that a sender sends jobs of under 1 ms first had only hidden a part of this. Without
it, crossed has 88.3 against 88.3 and dense 73.7 against 73.7, so it is gone.

## Idle receivers

On dense, a port that demoted a coflow late had been idle for 16% of that coflow's life; egress ports
for 1%. A grant to a busy sender costs its port time twice: when the pacer passes it, and when the
bytes come. Overall, ports idled while the pacer held grants back for 14% of their busy time.

| Change, by itself | dense | Note |
|---|---|---|
| None | 71.0 | |
| Do not charge a grant to a sender that was late last time | 65.6 | The switch queue never drains |
| Refund a grant when it stalls | 63.9 | The same: its time had already passed |
| Skip the pacer ahead when a later grant is answered | 71.3 | 37.8 if the RTT is subtracted too |
| A separate pacer for background lanes / no background service | 71.1 / 71.3 | |
| Half-size grants | 69.9 | 17 control datagrams a flow instead of 11 |
| **Refund the time for which the port was really idle** | 71.9 | Idle time halves; drops more than double |

The refund alone was unreliable: on a later core it lost 1.2 points (72.6 to 71.4), because every drop
costs a timeout of 3 ms. The cause was the base RTT, estimated at 190 µs instead of 75 from grants that
waited at busy senders, which enlarged the window and the stall timeout. With no samples from a
shuffle's flows that already have bytes outstanding, that core has 73.6 and no drops. With the better
RTT but no refund it has 72.2.

The refund is off where two round trips exceed the port buffer's drain time. At 10 Gbps with a 500 µs
round trip, it doubled the grants of the first round trip, and 0.8% of the datagrams were dropped.

| Further change | dense | facebook |
|---|---|---|
| **Receivers of a shuffle start with random senders** | +0.6 | -0.2 |
| **Two syncs allowed for completion, not three** | 0 to +1.0 | |
| **Unscheduled allowance of 0.3 ms for shuffles, not 0.7** | -0.2 | +0.2 to +1.3 |
| Half-size grants to late senders; resend a hole at once | 0; 0 | |
| A queue of 18 datagrams instead of 12 | -0.4 | |
| Senders rotate after 32 KB of a flow | -0.1 | -0.3 |
| Senders serve the least advanced / the largest flow first | +0.3 / 0 | -1.3 / -0.8 |

The last row shortens a skewed shuffle on an idle cluster from 189 to 171 ms, and still loses under load.

## Control traffic in the plan

On crossed, control takes 6% of the busiest ingress and 16% of that host's egress. Receivers ignored
the first 10% of such overhead and senders all of it, so they found overloads late. Both now plan with
a moving average of it. That changes the on-time share little (crossed 88.0 to 88.4, fanin 0), but
`at_risk` on crossed falls from 80 to 54 of 5,221 and admitted misses from 16 to 5. Granted bytes that
come late are left out, because they are part of the plan. A window of 100 ms took the Offers of one
burst for a lasting loss (bursts 89.5, against 89.8 with 400 ms), and 400 ms was slow at a full 10 Gbps
port (89.4 against 89.7), so it is 200 ms.

## Early estimates

Fan-ins were demoted within 1 ms of their start, on 4 sizes. Where flows are pulled, those are mostly
the large flows, which all announce themselves. The estimate now waits for 10 sizes, and for 4 small
ones or 32 in all: fanin at load 1.5 rose from 88.8 to 89.0.

## What remains

| Simulator with | crossed | fanin, load 1.5 | dense |
|---|---|---|---|
| Only the inversion fixed | 88.6 | 88.6 | 71.0 |
| Control datagrams that take no port time | 90.5 | 89.0 | 72.3 |
| That, and every size announced at once | 90.9 | 89.4 | |
| Free syncs | | | 72.2 |

So two thirds of crossed's gap is control traffic, mostly one Pull for each fan-in flow and one Report
and Verdict for each fan-out flow. Letting Demote acknowledgements wait 30 ms for a datagram to share
gave 88.7 against 88.5; it was not kept, because it delays the repair of a lost demotion. Delaying a
fan-out's Reports, or their retries, gained nothing. Ports do not sacrifice different coflows to any
cost (fluid model: 0.1 to 0.3 points), and senders do make their proposals.
