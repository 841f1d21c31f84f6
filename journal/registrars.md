# Recorded registrars

## The problem

An owner with a new directory cannot know whether its host has been recovered. The first answer made `recover` tell half of the 31 nearest listed hosts, and a new directory ask more than half.
Both counts came from the cluster file of their moment and ignored directories. So edits of the file and emptied disks undid releases ([K1003](bug-1003-superseded-history-undoes-release.md)),
and listed hosts that never run blocked a disk replacement ([K1001](bug-1001-idle-entries-block-disk-replacement.md)).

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

## The margin

The proof needs only that a new directory misses fewer registrars than a recovery tells. But the manual has operators list lost hosts in `removed_host_ids`, which a recovery counts as told, and K1003's first order
brings such hosts back. So in some cases a new directory may miss one fewer.

| When the margin applies | Result |
|---|---|
| Always, except for registrars that the deputy or its predecessor has heard | It also covered declared hosts that were only partitioned. But a lost disk in a cluster of four or five then waited for any other recent loss. Six directed tests needed more hosts or `recover`, and 12 campaign seeds needed an operator after single faults, 6 of them in `standard`. It was a wrong guess that those would have shown in 1,800 seeds. |
| **Only if every responding host has restarted since a coordinator last ruled out a recovery** | Chosen. Those tests have their earlier form again, and those seeds pass. It takes one flag in memory, which the ballots spread. |

One of those seeds had another cause: a deputy resigned because a registrar that was no voter had heard the lost coordinator a little later than the witnesses. Only voters now keep a deputy out.

## The price

- `recover` no longer accepts hosts that are merely missing from the cluster file.
- An owner sends heartbeats to 13 hosts instead of 7, and each host stores 13 sets.

## What remains

- Hosts that return from `removed_host_ids` with their directories, beyond the margin, or that kept running behind a partition, still undo a release ([K1003](bug-1003-superseded-history-undoes-release.md)).
- A `recover` on a new directory can know only an outdated list, if the owner had replaced most of it and only those former registrars respond. It must also reach half of its first 13 candidates, which makes that unlikely but proves nothing.
  A wrong answer then needs a second loss of that disk while all of them are silent again. Nine real daemons show it ([K1230](bug-1230-outdated-registrars-undo-release.md)).
- A recovered set has room for two lists, so `recover` refuses if the histories and joint sets that it finds have more ([K1231](bug-1231-unsynced-registrars-undo-release.md)).
