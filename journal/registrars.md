# Recorded registrars

## The problem

An owner with a new directory cannot know whether its host has been recovered. The first answer made `recover` tell half of the 31 nearest listed hosts, and a new directory ask more than half.
Both counts came from the cluster file of their moment and ignored directories. So edits of the file and emptied disks undid releases ([K1003](bugs/bug-1003-superseded-history-undoes-release.md)),
and listed hosts that never run blocked a disk replacement ([K1001](bugs/bug-1001-idle-entries-block-disk-replacement.md)).

## What no design can do

Suppose that `recover` may succeed without any host of the old set, behind a partition. If the owner then loses its disk, the old voters see exactly an ordinary disk loss. So either every lost disk needs an operator,
or `recover` must reach some of those hosts, or an operator asserts that they are gone. Likewise, if one host of four suffices for a recovery, a new directory must hear all four.

## Options

| Option | Verdict |
|---|---|
| Witnesses report whether they have restarted since they last heard the owner | Not built. It misses partitions, and a power loss with one lost disk would need an operator. |
| A lease that `recover` must outwait | Not built. An owner can be down for days, so a deputy must renew the lease, and a deputy behind a partition would do so. |
| Go on without evidence, and quarantine the inherited flows until it arrives | Not built. The host would write to a history that may be superseded, and `recover` later discards one of the two. Waiting also ends by itself, and needs no second kind of quarantine. |
| The seven voters are the registrars | Not built. A recovery is needed when four are lost, so it could tell only three. A new directory could then miss two, which fails for 2.6% of the hosts with a tenth of the fleet down (binomial). |
| Recorded registrars that only the owner changes | Built first. It broke the promise that any sequence of losses is survived: while an owner was away, its list wore out. The `membership` campaign needed an operator in most seeds. |
| **Recorded registrars that a deputy also changes, while more than half respond** | Chosen. With 13, a new directory waits for 0.01% of the hosts with a tenth down (binomial), and for none if one of three zones is. |

Thirteen is what fits a path MTU of 576 bytes twice, in a joint set, with 28 bits of each directory id.

## The margin, since deleted

The proof needs only that a new directory misses fewer registrars than a recovery tells. But the manual has operators list lost hosts in `removed_host_ids`, which a recovery counts as told, and K1003's first order
brings such hosts back. So in some cases a new directory may miss one fewer.

| When the margin applies | Result |
|---|---|
| Always, except for registrars that the deputy or its predecessor has heard | It also covered declared hosts that were only partitioned. But a lost disk in a cluster of four or five then waited for any other recent loss. Six directed tests needed more hosts or `recover`, and 12 campaign seeds needed an operator after single faults, 6 of them in `standard`. It was a wrong guess that those would have shown in 1,800 seeds. |
| Only if every responding host has restarted since a coordinator last ruled out a recovery | Chosen at first. Those tests have their earlier form again, and those seeds pass. It takes one flag in memory, which the ballots spread. |

One of those seeds had another cause: a deputy resigned because a registrar that was no voter had heard the lost coordinator a little later than the witnesses. Only voters now keep a deputy out.

## The recovery id

The registrars left two wrong answers. A recovery counted removed hosts as told ([K1003](bugs/bug-1003-superseded-history-undoes-release.md)), and one on a new directory could know only an outdated list
([K1230](bugs/bug-1230-outdated-registrars-undo-release.md)). In both, the next empty directory meets only hosts that have no evidence. The cluster file is the only state that outlasts the disks, so the evidence goes there.

| Option | Verdict |
|---|---|
| Refuse while silent voters are a write quorum | Not built. It misses a change whose voters have since lost their disks, and has no remedy if the hosts are gone. |
| Never let a list shrink below a majority of the hosts | Not built. A cluster that has lost hosts would need `recover` for each disk. It also misses two recoveries that tell different halves of one list, which three hosts suffice for. |
| An id for every recovery, and no registrars | Not built. It is the simplest, and would end the 13 heartbeats. But the restore of a whole cluster would need an id for each host, and all safety would rest on a file that operators regenerate. |
| **An id unless the recovery can prove that it tells half of the latest list** | Chosen. It replaces the margin, the rule about 13 candidates, the role of `removed_host_ids`, and the error for more than two lists ([K1231](bugs/bug-1231-unsynced-registrars-undo-release.md)). |

The id is one more entry of the set's superseded histories, above the range of history ids, so no frame or record grew and witnesses of 0.6.0 keep it. It is a hash of the owner's directory id and history.
A random id in memory would change with each restart, and an operator who restarts to apply the file would never finish. Only the owner checks it. A deputy writes no fact, and one that obeyed a mistyped id would stop repairing replicas.

It was a wrong guess that an owner with its own directory always knows the latest list. A deputy can change it, and so can the owner just before a power loss. A change now ends only when the joint set is on the owner's disk
or on most old registrars. A deputy can also change the list between a recovery's search and its first set, so a registrar with another list refuses that set.
The first build counted only registrars with the directories that the search had seen, but did not say so: in 1 of 150 `durability` seeds a host stayed `starting` for good. It now asks for `recover` again.

## The price

- A recovery needs an edit of the cluster file if the host has a new directory while any other is silent or removed. That includes one of three hosts, and in a large fleet it is the usual case.
- An owner sends heartbeats to 13 hosts instead of 7, and each host stores 13 sets.

## What remains

- A file that loses the id is an undeclared rollback; see the [fault model](../docs/guarantees.md#fault-model). `doctor` fails while the history has an id that the file lacks.
- A recovery without an id trusts the file to name every host that has run, as a first start does.
