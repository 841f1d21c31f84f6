# Late Sends, and senders that have nothing left to send

All figures are from the simulator unless marked.

## Problem

Two kinds of split priority were open after 0.2.0.

- On saturated machines, jobs called `Send` after the deadline. The sender counted the timeout from
  its own `Send`, so it stamped the normal priority and sent bytes until an overloaded receiver
  answered. That was the likely cause of 3,605 violations of P3 on 250 machines.
- Campaign seed 709867: while a receiver pulled a complete coflow back, one sender reported the low
  priority and another the normal one, although both used the demoted queue.

## Bounding the lead's clock

A spec's rank is the deadline on the lead's monotonic clock. Any reading of that clock which has reached
a sender is a lower bound on it from then on, less 0.1% for the rates. Delay and replay only weaken the
bound, so the deadline that follows from it is never early.

| Source of readings | Verdict |
|---|---|
| Wall clocks | No: safety must not depend on them |
| A question to the lead for each coflow | No: two more datagrams for each flow |
| `time_left` from any receiver | No. Away from the lead it is counted from the timeout, so a job that forges a late rank could expire the coflows of other users |
| **`sent_time` of Pings, and `time_left` from the lead itself** | Chosen. Both were on the wire already, and the lead's `rank - time_left` is its clock whatever the rank |

Greetings give every pair of hosts a first reading. The bound loses 1 ms a second until the next one,
so for a lead that was last heard an hour ago it says nothing, and the timeout applies as before.

The first version kept the best reading for ever. An independent check stalled a real daemon for 500 ms between
its clock read and its socket read, which paired an old local time with a new reading: from then on, no coflow
of that lead with a timeout of 250 ms completed. The daemon now reads the clock after each datagram, and a
reading yields to any later one after 1 s.

On separate machines (56 VMs, 448 daemons; [control-traffic.md](control-traffic.md#fast-links) has the
runs) the longest split of three runs fell from 265, 44 and 33 ms to 22, 32 and 17 ms. The changes to
control traffic are part of that.

## What a completion means for the priority

I took seed 709867 for a mistake in the record, and reported every flow of a complete coflow as low.
The truthful record showed that the protocol had left senders behind all along:

| Version | Seeds with a violation |
|---|---|
| A complete coflow is stamped low | 22 of 6,000 |
| A completion also stops the sender's unfinished flows, until a Grant revives one | 18 of 12,000 |
| A sender whose flow a Grant revives repeats its Offer, since the Grant may be a replay | 5 of those 18 |
| The receiver relays a completion to the senders that another host displaced, like a demotion | 0 of 16,000; then 3 of 50,000 |

A displaced sender, usually the holder of a backup, had counted its flow as unfinished until its next
poll, up to 4 s later. Polling every 150 ms would have covered every case at once, and was rejected
again: a waiting shuffle would send thousands of polls a second.

The three seeds:

| Seed | Cause | Change |
|---|---|---|
| 830664 | A second replayed Grant cancelled the repeated Offer | Only a Receipt ends it |
| 855512 | A lead rebooted 19 ms after Open, before the anchors of its witnesses' clocks were synced, and orphaned the coflow. After another reboot no host remembered that | The anchors are synced at once |
| 832114 | Both copies were lost, the job sent other bytes, and a read without a status returned them | None; see [rival-attempts.md](rival-attempts.md#what-remains-seed-218545) |
