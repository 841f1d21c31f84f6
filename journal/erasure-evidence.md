# Erasure needs evidence

## Problem

Of the 21 losses from K700 on, 15 ended in the same way: a receiver lacked a manifest, called the coflow unknown, and its holders erased the last copies. Quorums now make that rare.
This rule is the second barrier: when a manifest is lost anyway, the bytes stay.

The difficulty is that "unknown" is also the answer in ordinary life: after a crash in the middle of a coflow, and after a release whose record has expired while the holder was down.
A rule that keeps those copies fills the disks after every restart, and its alert is ignored.

## Where bytes are erased

| Place | 0.6.0 | Now |
|---|---|---|
| A Receipt with `is_released` | Always erased | Erased if the attempt was accepted or moved, which implies a job's release. After a miss, a conflict or an unlisted flow, only for a continuous receiver. Otherwise left to the heartbeat |
| The response to a heartbeat | Always | With the bit of a job's release, or for a continuous receiver that does not itself report a lost manifest. Otherwise an orphan |
| A pending release | Replaced with a tombstone | The same. The tombstone is the record |
| The acknowledgement of a handover | Always | With the receiver's record, or for a continuous receiver. Otherwise an orphan |
| A `Send` fails with `missed` | Always | Only the copy that this `Send` made |
| A move, or a receiver without a store | The copy for the old receiver; an unshared copy | The same: a job's decision, and a copy that nobody has acknowledged |
| `removed_host_ids` | After `copy_retention` | An orphan at once |
| Copies of 0.3.0 and of 0.6.0 | As any other | They have no generation, so they need a release or a confirmation |
| A suspended holding gets an outcome | Expired after `missed_retention` | An orphan, unless the log shows that it never had a manifest, or that it is from before the release |
| An unsealed holding learns of a success | The same | An orphan |
| A retention ends; a holding of this incarnation misses | Erased | The same: the job chose the retention, and the lead was undecided when it sent the list |
| A repair | Replaces damaged bytes only once the new ones are verified, if there is space | The same |

## Options for the evidence

| Option | Ordinary restarts | Undeclared rollback with a second disk fault | Cost |
|---|---|---|---|
| No other incarnation since the copy was written | Orphans after each crash of a receiver that had a running coflow | Bytes kept | None |
| The same directory id | None | Bytes erased | 8 bytes in a Pong |
| Release records stay until every holder has acknowledged | Still orphans for coflows that never ended | Bytes kept | A frame for each flow |
| **The same directory id, and a log that includes each reported position** | None | Bytes kept if the holder knew of the success | Below |

Only the last was built. The first is what the model checked. It cannot meet "no orphans after restarts": a holder that has not heard of a success sees the same after a crash
in the middle of a coflow as after a rollback to that moment. So that one case is given up, and `docs/state-machines.md` says so.

The evidence is kept for each receiver, not for each copy. A copy's record has only a generation number of one byte.

## Cost

Simulator with the real store, 16 hosts, 1,000 fan-ins of 12 flows of 2 KB, seeds 4101 to 4103. For each flow: the median and the worst seed.

| | Frames | Bytes sent | Log entries |
|---|---|---|---|
| 0.6.0, released at once | 4.936, 4.936 | 2,239, 2,240 | 4.258, 4.258 |
| Now | 4.944, 4.944 | 2,242, 2,243 | 4.259, 4.259 |
| 0.6.0, released after 10 s | 5.864, 5.880 | 2,322, 2,323 | 4.261, 4.261 |
| Now | 5.912, 5.914 | 2,333, 2,333 | 4.275, 4.275 |

"Now" includes the new heartbeats of witness sets. This rule adds no frame for a flow: only trailing fields, and one record for each receiver every 10 s while it has idle copies.

The first version logged the position with each heartbeat, which cost 4.38 log entries for a flow that is held for 10 s.

## Results

Simulator, campaign seeds from 9300000 on. The checker fails a seed that has an orphan without a disk fault or an operator's action, and none did.

| Mix | Seeds | Orphaned flows |
|---|---|---|
| `power-loss` | 200 | 0 |
| `standard`, which includes old and empty disks | 400 | 178 |
| `many-disks` | 200 | 3,242 |

So the replacement of one disk does leave a few orphans: the copies of the coflows that were running. Processes on one machine: `history/upgraded_holder_keeps_last_copy` holds beside daemons of 0.6.0.

## What failed

- **A simulated cluster starts without handshakes,** so no holder knew a directory id, and the first restart looked like a new disk. It now gets the ids with the boot ids.
- **The same directory is not enough.** In `many-disks` seeds 228 and 237, a repeated `Send` wrote a copy for an empty receiver, which then ran `coflow recover`. The id in a Pong now changes with each recovery.
  A copy that an unacknowledged `Send` writes after the recovery, or for a host that then starts its first history (seed 75120192), is still erased. Its job has got `outcome_unknown`, and has the source.
- **"A manifest that the catch-up erases was released"** is false for a host that returns after `removed_host_ids` has listed it for `copy_retention`, since its witnesses then erase its facts. That evidence now counts only
  for a restored directory. The price is that an undeclared rollback to before a release leaves orphans. It is also false if the witnesses were rolled back ([K1063](bugs/bug-1063-many-disks-seeds-lose-flows.md)),
  so it needs a later watermark of the manifest's own epoch. Deleting it altogether would turn every released flow of a nightly backup into an orphan.
- **Mirrored copies** were at first going to count as unconfirmed, which would have left orphans after each outage of more than 4 s. The offer carries the source's evidence instead.

## The limit of the evidence

The design asked for two things: no orphans after ordinary crashes, and no erased bytes even after an undeclared rollback with a second disk fault. No daemon can have both, because a daemon acts only on its disk and its messages.
In each row, the two runs give it the same of both.

| The run with disk faults | The run without | What the second one requires |
|---|---|---|
| The receiver, its witnesses and the holder are rolled back, undeclared, to the middle of a coflow that later succeeded | They all lose power at that moment | Both copies are erased, or each power loss leaves orphans |
| The lead's witnesses are rolled back to before a bulk coflow's success, and the lead loses its disk. The coflow resumes and misses | The lead loses its disk just before the success | The flows of a miss expire |
| Every disk is emptied, and a job repeats its `Send`, which fails with `outcome_unknown` | On a new cluster, the lead crashes right after it has created the spec | The new copy is erased |

The first two are the fault model's one exception. A host that was not rolled back, such as another sender, may still know of the success, but the erasing daemon does not ask every host, and that one may be lost.
The checker exempts only the second; no seed has shown the first. In the third, faults have already destroyed every acknowledged copy, the job has an error and the source, and nothing was promised for the new copy.
The literal rule 5 erases in the second and third rows too. In the first it keeps the holder's copy, and leaves orphans after each crash.

These would narrow the third row, but not close it, and were not built: to ask the lead whether it knows the spec's incarnation, which fails once the lead is gone; to keep unconfirmed copies for a day after
`recover`, which misses a first start; and to write no copy before the receiver responds, which saves no bytes and costs a round trip.

Where a host does have evidence, it keeps the bytes: its own directory or the receiver's has another id, or the receiver's log lacks a recorded position.

A wrong `removed_host_ids` is alike. To a receiver that has lost a flow, a silent holder that is wrongly declared removed looks like one that is rightly declared, for which `Read` must end in `data_loss`.
No bytes are erased, and the `Read` succeeds once the file is corrected.

## Drains

A drain could hand orphans to other hosts, drop them, or wait. It waits, and `coflow drain` names the remedy: an orphan exists only after a disk fault, and someone should look at it. The copies of a lost or removed receiver
already went to two partners, so those do not delay it.

Tombstones did delay it, without a reason that an operator could see, for as long as their receiver was down. A draining host now hands them to another host.

## `prune` and a removed lead

One run of the load script saw `prune` leave the holding of a removed lead for 130 s. Every holding without an outcome has an entry at the receiver, whose view ends within twice `outcome_timeout` of the
removal and gives the holding its age. `LostLeadTest.PruneFreesEveryKindOfHoldingOfARemovedLead` confirms that for 48 combinations. What remains is a receiver that has not loaded the removal, or has no quorum. In the latter case `prune` fails
with `unavailable`, which that script ignores. The run's logs no longer exist, so this is an argument, and no diagnosis.
