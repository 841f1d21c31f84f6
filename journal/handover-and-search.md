# Handing over copies, and knowing that a flow is lost

## Problem

The [independent check](independent-check.md) failed in three ways, and the list of open problems had four more wrong answers.

| Fault | Cause |
|---|---|
| Every drain timed out | A host that never sent or received still held copies of other hosts' flows, and nothing moved them |
| A `Read` of a lost flow waited 20 s, and its receiver logged and swept once a second | Other copies were found only by their holders' heartbeats, so their absence was never known. The manifest kept naming the removed holder |
| `MoveReceiver` failed with `conflict` after it had moved the flows | That error hid that the new receiver might never learn of the move |
| A coflow completed although a receiver knew that it lacked a flow | The lead kept the maximum of a receiver's reports |
| A mapped flow could raise `SIGBUS` | A span of bytes cannot report an error |
| A Prometheus scrape read 0 unrepaired flows after a loss | Only `coflow metrics` sent a heartbeat first |

Reading the code found three more. A drain did not wait for the receivers to record a lead's success, so removing the lead could leave
acknowledged flows without a status. A `Read` failed with `data_loss` after 4 s, although a mirror's heartbeats name only 40 coflows in 0.75 s, so
a mirror of over 200 coflows could still have the flow. And a mirror skipped the second of two attempts of one flow.

## The handover

| Option | Why not |
|---|---|
| Treat a draining holder as lost | The receiver records the new holder before that has the copy, and nothing tells the old one when it is safe. With no willing host, the holder changes back and forth |
| A flag in the heartbeat, and a verdict for each coflow | The verdict needs a pass over a manifest of up to a million flows, and state that every later change of a holder must invalidate |
| A verdict for each holder, once the receiver has nothing unrepaired | One flow whose holder is down would block every drain |
| **A request for each copy** | Chosen. The receiver keeps no state beyond one task, and does constant work for each request |

The receiver copies the flow first, then commits the new holder, and then acknowledges. The acknowledgement echoes the request's time, and
the holder erases nothing that an offer has renewed since, because the receiver may have chosen it again.

A lost receiver cannot do any of this. Letting the mirror's partner acknowledge in its place fails when both partners drain: each can
choose the same third host, and both then erase. So a draining mirror copies to two partners that do not drain, and erases nothing.
The last host to start draining thus leaves two copies, whatever the others did.

## The search

A receiver cannot tell a host without copies from one whose heartbeat has not come yet, so it must ask. It could ask for each
flow, or for each host's list of coflows and then for each flow. Both need a sequence of candidates for every flow. Instead it asks each host to
offer everything that it holds for the receiver, which costs as much as the check after a restart. The search starts only if a holder lacks a flow or is
silent. It replaced the search by heartbeats.

A host that was not asked successfully may have a copy, so the answer is then `unavailable`, and no longer `data_loss`.

| Simulator, 8 hosts | Before | After |
|---|---|---|
| A `Read` after the holder was removed | 20 s, each time | Under 1 s from the restart, and then under 1 ms |
| A `Read` after the holder lost its disk too | 4 s, each time | The same |
| 2,000 coflows on a mirror, with the holder empty | 37 s of heartbeats, by calculation | Under 2 s |

## The move

An error that says "moved, but missed" would have been truthful too, but leaves the job with nothing to do that a success does not. The
success needed every miss to reach the new receiver with its flow count. Three paths did not carry it: a miss that another
participant relayed, one that was kept for a view that did not exist yet, and one from a restarted lead, which has no list and now sends an upper bound.

## A flow that is damaged before the completion

A receiver now revokes its report. The lead could also ask every receiver to check its blobs again before it completes. That costs each
bulk coflow a round trip, and stops the completion while a synced receiver restarts. It would only narrow the window: a blob that is deleted
a microsecond before the decision is the same failure as one deleted a microsecond after it, and the second copy covers both.

## Readers

Descriptors would be the simplest safe interface, but a result with thousands of large flows would exhaust them. A `FlowReader` keeps the mapping and lets
the kernel copy from it, with `process_vm_readv`, or through a memory file where a seccomp filter forbids that. The earlier fallback was a plain copy, which
could itself raise `SIGBUS`.

## The gauge

No host can know of a loss before a heartbeat goes unanswered, so a gauge is safe only relative to a heartbeat. Exporting the age of the oldest confirmation
would have left every operator to combine two series correctly. A scrape now sends the heartbeats and waits for them, without blocking the other connections.

## The checksum pass

It read through the log's cache and the page cache, so a cached flow could be damaged on the device for as long as it stayed cached. It now bypasses the first, and asks the
kernel to drop the pages. The flows of one batch share a read of their block. The simulator tests the first part; no test damages a real device under the page cache.

## A sender's small copies

Copies of up to 16 KiB that one iteration writes for one receiver share a record. Processes on one loaded machine, 200,000 flows of 100 bytes, three
alternating runs; the sender's figures include the release.

| | Log bytes | CPU time | Resident memory |
|---|---|---|---|
| A record for each copy | 36.9 MB | 4.8 to 5.7 s | 289 to 308 MiB |
| Shared records | 25.9 MB | 3.6 to 4.1 s | 217 MiB |

The build with shared records had the other changes of this page too.

## Checks

The `membership` mix now ends with drains of copy holders, each removed as another host loses its disk. Its first run failed in 18 of 300 seeds, all by a
mistake in the new drain check: a host that was added or restarted while others are lost cannot catch up, and `coflow drain` rightly waits for that.
The check now ignores `catching_up` while a fault lasts. After that, builds from b02a847 to 69eb55e had no violation in 3,500 `membership`, 7,500 `standard`,
1,100 `many-disks`, 1,000 `power-loss` and 600 `long-outages` seeds. A planted bug that acknowledges a handover at once fails seed 16, and one that restores the
false `conflict` fails seed 73.
