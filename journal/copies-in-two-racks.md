# Copies in two racks

## Problem

A flow's second copy was at its sender, so a flow within a rack had both copies there. On 64 real daemons, the loss of one rack's disks lost 8 of 8 such coflows.
Three smaller gaps made a rack's failure worse. The lead named one silent receiver a second, and a coflow could move only 32. The mirrors of a missed
coflow stayed until its receiver returned. After a refusal, a repair tried the next id, which is usually in the same rack.

## Who makes the copy of a flow within a rack

| Option | Verdict |
|---|---|
| The sender sends the flow to two hosts | It would overlap the two transfers. But the sender would have to choose a holder and tell the receiver, which is a second protocol beside repair. Not built |
| **The receiver forwards it**, as it does a flow from its own host | No new frame. The sender skips its own write, so the flow is still written twice |

The two hosts need not agree on the labels. If only the sender thinks that they share a rack, the receiver offers it the flow, as after any missing confirmation. If only
the receiver does, the sender's copy is an extra one, which it hands over once it has the labels.

A local flow is copied to the lead. For flows within racks that would send 2% of a shuffle of 2,000 hosts through one port. So the receiver picks another listed sender
of the coflow, which adds no host that could delay it, and otherwise a witness.

## When the rule applies

My first rule was "whenever the cluster file lists another rack". One entry for a node without a data directory would then stop every coflow of a cluster in one rack.
The rule now follows the voters: it applies while one of them is in another rack, responds and does not drain. So copies are spread exactly when the manifests are.

## Moving copies after new labels

The holder asks, with the frame of a drain and one more flag. The receiver syncs a new copy, commits the new holder, and only then acknowledges, so
the evidence for the erasure is that of a drain. The holder's heartbeat to its receiver starts each pass. No timer or reload hook is needed, and a restart loses nothing.
A sweep at the receiver would have needed a new frame to free the old copy.

## Copies for a receiver that is down

A holder asks the lead about each recent coflow of a silent receiver, and erases on a final miss or a move. It accepts that only from the incarnation that created the spec, and
only while it has seen no other directory of the receiver. After a restart of the lead, or for a receiver of 0.6.0, the copies stay until the receiver returns.

**What failed.** The first version never converged. One partner erased its copies, and the other mirrored them back before it asked the lead itself: in the simulator
168 of 228 copies still circulated after 40 s. A host now remembers its erasures for `retry_period`, and answers such an offer as stored.

## Moves

The limit is 64, because a Status with 64 moved and 64 silent hosts must fit an MTU of 576. The lead's fact has room for about 32, so more go to facts of their own, which are written first.
A list of hosts in `StatusUpdate` would have changed the C struct. One update for each host needs no change in any client.

## The order of hosts

All hosts share one ring of hashed ids. Rendezvous hashing would take time in proportion to the cluster for each choice, and gives hosts unequal shares. Fibonacci hashing
spreads consecutive ids best, but puts ids that differ by 8, 13 or 21 next to each other, which is the layout `rack = id % 8`. Among 2,000 ids, a host's first seven candidates are in its own rack 0.88 to 1.13
times as often as random hosts, for 5 to 100 consecutive or interleaved racks.

## Cost

Processes on one machine with 32 cores, through `coflowd`: `lab/benchmarks/racks/shuffle.py`, 16 hosts in 4 racks, 60 flows for each host. The figures are the median and the range of four
alternating runs, in ms. The stolen CPU time was 0.2% to 3%. In `all`, a fifth of the flows are within a rack.

| Link, flow | Pattern | Before (a9815008) | After (d3491478) | Change |
|---|---|---|---|---|
| 1 Gbps, 1 MB | across | 1,340 (1,299 to 1,364) | 1,352 (1,339 to 1,489) | +1% |
| | within | 1,343 (1,262 to 1,356) | 2,100 (2,063 to 2,240) | +56% |
| | all | 1,278 (1,249 to 1,348) | 1,494 (1,430 to 1,648) | +17% |
| Unshaped, 1 MB | across | 896 (875 to 925) | 988 (914 to 1,035) | +10% |
| | within | 868 (836 to 919) | 1,117 (1,031 to 1,274) | +29% |
| | all | 915 (875 to 971) | 992 (947 to 1,089) | +8% |
| Unshaped, 2 KB | across | 130 (129 to 131) | 124 (104 to 133) | −5% |
| | within | 128 (125 to 131) | 103 (99 to 112) | −20% |
| | all | 131 (127 to 132) | 131 (124 to 139) | 0% |

The unshaped shuffle of large flows across racks misses the target of 5%. Those flows take the same path as before, and all 16 daemons share one disk. The three patterns then ran
in turn on one cluster, so my guess is interference from the previous one. The script now starts a cluster for each, but I have not repeated the comparison.

## Faults

Processes on one machine, through `coflowd`, with default settings and the scripts of `tests/reproductions/fleet`. Other jobs kept the load average of the 32 cores between 50 and 210.

| Script | Runs | Result |
|---|---|---|
| `rack_disks`, 64 hosts | Both layouts, with senders inside and outside the rack; without labels and with outside senders | Every flow readable |
| `rack_disks --labels late` | Both layouts | The data had moved after 2.4 and 2.7 s, and none of 1,946 coflows failed meanwhile |
| `missed_copies`, 16 hosts | Both layouts and senders, and without labels | The copies were gone within 0.7 s of the miss |
| `rack_disks_under_load`, 200 hosts | 3 | No flow lost or unreadable. Two copies in two racks after 14.2, 18.0 and 18.4 s |
| `zone_outage`, 200 hosts | 5 | Nothing lost. In four runs no coflow among the other two zones failed. **One run missed the target** |
| `rack_drain`, 48 hosts | 2 | No coflow failed. The first drain of 8 hosts took 0.5 s |
| `rack_move`, 40 of 72 hosts | 2 | All named after 2.0 s, and moved after 2.5 and 12.3 s |

In the run that missed, no coflow failed from 10 to 20 s after the cut, and then 243 of 475 missed their 3 s in the next 30 s. The load average was 200, and three other scripts shared the disk.
Its logs were not kept, so the cause is unproven. In a later run the 200 daemons used a steady 4 to 6 cores through the whole outage, which speaks against a storm of repairs.
