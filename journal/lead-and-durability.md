# Who decides, and what a restart may say

Since 0.4.0, [witnessed manifests](witnessed-manifests.md) replace the recovery that this entry describes.

**Problem.** One status for each coflow, never contradicted, with no election, no wall clock, and
disks that can silently return old. These choices were made by reasoning, and checked by the fault
campaign ([fault-simulation.md](fault-simulation.md)); the rejected options were not built.

## The opener is always the lead

| Option | Cost |
|---|---|
| A receiver chosen by hash | The spec must carry that host's boot id, which takes a round trip before the job's first RPC. The deadline must move to its clock. `complete` takes one more hop to the job |
| **The host that creates the spec** | A lead that neither sends nor receives is one more host that the coflow depends on; but the job waits there anyway |

`CreateSpec` is then local, and the rank is the deadline on the lead's monotonic clock. The first
design used a wall-clock rank, which a host 500 ms ahead would have put behind every other coflow.
Hosts instead translate the deadline from `time_left` fields, so the core reads no wall clock at all.

Senders propose straight to the lead, not through their receiver: one hop and one message fewer, and
the lead is usually that receiver.

## Short coflows are not journaled

Only `complete` is synced before it is announced, and it shares that sync with the lead's own flows.
A restarted lead with no record says `outcome_unknown`, and receivers still collect the bytes.
Syncing `missed` as well would not help: an old disk could have lost that record too.

## Bulk coflows use two witnesses

| Option | Fault that breaks it |
|---|---|
| One fixed witness | It dies, and a coflow that does not involve it cannot announce anything |
| Any one of a list, on demand | A restarted lead must ask every host |
| **The lead and either of two; recovery reads both** | The lead restarts while a witness is down: the outcome is unknown, which is safe |

A write from a dead incarnation can reach a witness late, so records carry an epoch. The lead, not
the witness, stores the deadline on the witness's clock: a `time_left` that arrives late would make
the deadline later, while a clock reading that returns late only makes it earlier.

## A manifest, not a count

After a disk loss, a receiver must know that it has pulled back the *acknowledged* attempts. A count
would accept a speculative attempt with other bytes. The manifest is a count and a sum of
(flow, checksum) hashes, 10 bytes in a Receipt. Senders are told of a release only when every flow is
released, so a recovery always has the whole set to check.

## Flows within one host

A special replica frame would have needed its own grants, resumption and recovery. The replicator is
instead an internal client that sends the flow as an ordinary two-flow coflow, and the backup host
holds it as a dormant sender. It costs a second transfer and two syncs before the local one starts.
I expected this to be the simple corner; the campaign and the audit found several bugs in it.
