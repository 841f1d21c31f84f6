# Changing the witnesses of an absent owner

**Problem.** In 0.4.0 only a running owner replaced its witnesses, one at a time. On real nodes that lost data or stalled in four ways.

| Steps | Result | Cause |
|---|---|---|
| A receiver loses its disk and stays away, while its witnesses are lost or removed 40 s apart | `Read` said "released" | Nobody replaced them, and no record was taken for a release |
| A running receiver's witnesses are drained and removed in turn, and it loses its disk | The same | `drain` ignored the witness role, and the empty replacement of a removed witness counted in quorums at once |
| Two witnesses die 40 s apart | The owner completed no coflow | An owner without facts monitors nobody, and a replacement needed both other witnesses |
| One host is down, and another is added 5 s later | The same | A replacement needed both other witnesses to be ready, and the new host displaced a live one |

The [state machines](../docs/state-machines.md#changing-the-witnesses) describe the result and argue its safety.

## Who may change the set

These options were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Witnesses copy their replicas to further hosts, without changing the set | The owner may be cut off and still committing, so such a copy can be stale. A returning owner cannot tell, and must wait for the dead set |
| Two witnesses seal the epoch, and the sealed snapshot is copied freely | A live owner goes on in the next epoch, and would have to find and revoke every snapshot. That is a reconfiguration again |
| One round that stores the set under a higher epoch, as in 0.4.0, from any host | A failed proposer leaves a stale set with a high epoch at one host, which later overwrites a chosen one. The promise and the value need separate versions |
| Paxos with changes of one host at a time | Cannot leave two dead witnesses, and needs three changes after the cluster grows |
| Paxos with joint consensus, run by the owner or by a deputy | Chosen. It replaced the refill frames, the dismissals and the special case for removals |

A deputy was first meant to be a full incarnation of the owner, which rewrites differing facts under its own epoch. Its watermark would
then cover versions that a cut-off owner had not committed yet, and make them look erased. So it only merges, and never makes a version.

## An idle owner

An owner without facts sends nothing, so it cannot notice losses. No fixed quorum system survives every unnoticed sequence of them.

| Option | Cost |
|---|---|
| Heartbeats at all times | The simplest proof. An idle cluster is never silent, which the fault tests require |
| The running owner moves without a quorum | After a disk loss and a changed partition, its successor reads the abandoned set. `OwnerThatLeftItsWitnessesBehindDoesNotReadFromThemAfterADiskLoss` is that order |
| A majority of the whole cluster records such a move | Every restart would wait for half of 2,000 hosts |
| A majority of seven voters records it | Chosen. Any three unnoticed losses are survived, and more cost availability but no data. A restart needs four of the seven |
| Heartbeats from an owner's first fact on | Added later; see below |

Seven voters only raised the number of unnoticed losses that it took. Membership seed 9100235 exceeded it and stalled a lead. Worse, if all
seven lost their disks, one repair time apart, the owner's old disk undid a release, which is inside the fault model. Refusing a disk that
no voter confirms was no way out: in a small cluster that is also the last intact disk. Somebody has to notice the losses.

Heartbeats at all times were built first, and passed 2,500 standard and 1,000 membership seeds. But they wake daemons that only ever run
gathers (`AnIdleDaemonDoesNotWake`), and a standard seed then took 0.32 s of CPU time. An owner that has never had a fact has nothing to undo, so heartbeats
now start with the first fact. The set's `erased_version` records that, for the witnesses and for later incarnations.

## Finding the set with an empty disk

The facts follow the nearest hosts, so one batch of seven queries normally finds them. Otherwise the search visits every host, at the
pace of the handshakes, which is about 4 s for 2,000 hosts (calculated). It speeds up when a coflow waits for it. Only a host's first
start with a given id pays that. Starting at once under a provisional set and merging later was rejected: the watermarks of the two
histories would erase each other's facts.

The first version gave up on silent hosts after `outcome_timeout` if the nearest ones responded. Those can be newer than the set, so a
partition of 2 s just after an addition lost the host's flows.

| When may a host that finds no set create one? | Verdict |
|---|---|
| After a longer timeout | A longer partition loses the same data |
| Only if every host responds | Sound, but one dead host would stop a new cluster and every addition |
| If its nearest hosts have run for long | They never become voters while the old ones are cut off |
| If most hosts saw it being added, or the silent hosts are few and unknown to the others | Built first. It lost flows when a cluster of two grew, or a larger one grew fourfold, while the earlier hosts were cut off |
| The same, but few silent hosts count only if the cluster file says that the cluster has not grown | Chosen |

Two runs show that the hosts alone cannot decide. In the first, a cluster starts without host W. In the second, only W and H have
run, H loses its disk, W is cut off, and the other hosts are added. Every running host has the same file, an empty disk and the same
messages in both. So either the first run waits, the second loses flows, or the operator says which it is.

| Option | Why not |
|---|---|
| A generation number on each added host | An operator who forgets it gets the loss. The default must be the safe case |
| Start anew, and merge the two histories when W returns | Built later, for the cases that the rules get wrong; see K52. Both have acknowledged facts, and a witness has one replica for each owner. It needs a second recovery of a running node, and no copy could be freed while any host is silent |
| Start anew, but never count as caught up | The host could not replace a witness, nor read its own new flows after a restart |

`last_initial_host_id` is the statement. Without it, the first start of a cluster with a dead host now costs an edit of the file, which a
warning and the errors ask for. A first set without spares, made while most of the seven nearest hosts were down, also had no voter in common
with a later one. Only a host that most others saw being added may still create one.

## What no protocol can refuse

Two entries stood among the open problems although both need several disks to fail within one repair time.

**An old disk undoes a release in a cluster of two or three.** The witnesses have lost their disks, and no host could replace them.
Compare the run in which the owner's disk is current and the flow was never released. All disks and messages are the same, and P1
requires the read to succeed there. Refusing an unconfirmed disk would lose the last copy in the run that is inside the fault model.

**`many-disks` seed 12403490** (commit c554f15, three hosts). After an admission, the lead lost its disk, one witness lost its own, and the other
returned to a disk from before the admission. The lead resumed the coflow as demoted, as after a power loss before that commit. Watchers whose
library kept running saw no step backward. One job had restarted, so its new watch had nothing to compare with. That is two observers
who disagree, which the mix exempts as `P2/conflict`, and the checker now gives it that name. Every other mix still fails on it.
Refusing to resume unless a witness has run throughout was considered. It would fail every bulk coflow after a power loss of the cluster.

## Disks of 0.3.0

The watermark was first the only marker of a conversion, and cost no state. It lost flows after a rollback or a start without the
disk, so a lasting fact now lists the converted keys; see K301.

## Leads from a review of 0.5.0

| Lead | Result |
|---|---|
| An empty disk with a cluster file of one host is new, and overwrites its witnesses after the reload | Reproduced, and fixed as K52 |
| An owner that is omitted for 1 h loses its set and its watermark | Reproduced, and fixed as K202 |
| With a receiver omitted, a drain ends although the host has the last replica | The same |
| Digests omit the values | By reasoning, not by a run: two values could share a version only if two writers shared an epoch, which K28 and K52 rule out. A value is verified by its checksum whenever it is loaded |
| Facts are never scrubbed | By reasoning: a running host uses and sends its copy in memory, and a start finds the damage and fetches the fact again (K31). A loss needs damage of the same fact on every replica, and a restart of all of them |

## Wrong guesses

| Guess | Counterexample | Now |
|---|---|---|
| A change that has begun can always be finished | A host was added while two witnesses were dead but unnoticed, so the new side had no quorum | The ballot that began a change may replace its target |
| The order of the witnesses does not matter | Two dead witnesses were declared lost one tick apart, which reordered them and began a change that could not end | They are sorted |
| Filled replicas mean safety | `lagging_witnesses` read 0 before the final set was stored, and removing two hosts then left the owner unavailable | It also waits for the set |
| An owner without facts has nothing to lose | Membership seed 7000232: its three witnesses lost their disks unnoticed, with the watermark, and its own old disk then revived released flows and ended a coflow a second time | The set carries the watermark of an empty table, so seven hosts have it |
| A flow of an absent receiver is safe once it is mirrored | At least 12 of the first 60 membership seeds lost flows: a mirror did not monitor a second host that offered it copies | It monitors every one |
| A host that has never had a fact needs no live witnesses | It may hold copies, and mirrored them only to its witnesses. Five of 5,000 membership seeds lost flows. One still did, in which a new host was waiting for silent hosts and had no set | It mirrors to any voter, or else to any host |
| The search may wait a few retransmissions for any silent host | One dead host delayed a new cluster's first coflow from under 10 ms to 111 ms | One silent host cannot hide a set |
| Two readings of a witness's clock give its rate | Seed 41003638: they were 4 ms apart, and each was uncertain by a sync. After a reboot of the lead the deadline was 108 ms late, and 6 of 40 directed runs were late too | The rate is bounded with that uncertainty. While the bound exceeds 0.2%, the lead records the deadline again at doubling intervals |
| A receiver that no host answers may keep trying other holders | Long-outages seed 42300192: each try rewrote a part of the manifest, 15,574 times in 66 s. The backlog kept it from committing for 6 s after the heal | It changes the holder only to a host that is not known to be unreachable. With 100 flows and 60 s, that cut the datagrams to the witnesses from 73,718 to 8,697 |
| Dead witnesses were why a host kept pinging dead peers | An announcement to an unreachable host never expired, because only its retry checked that | A sweep frees it |

## A refusal without a record

Standard seed 61028320 failed `P4/unfinished`. A lead with a full table refused an `Open` with `finish_late`, and had no room to
record that. A minute later the table had room, and a query created the coflow as unopened, so each `Read` waited for `copy_retention`.
The lead now keeps the latest creation time of a spec that it refused so. Up to that watermark, only an `Open` creates a coflow with
`finish_late`, and a query gets `outcome_unknown`, as it does while the table is full. That includes an older spec that is not open yet.
