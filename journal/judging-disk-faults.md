# Judging a run with several disk faults

All figures are from the simulator.

## The problem

The `many-disks` campaign of 0.6.0 exempted a lost flow, an undone release or a second outcome whenever a disk fault had taken the last replica of
some fact of that coflow. That excused the very answers that a daemon gives when it guesses, and it never asked whether a daemon had erased bytes. Every restore
was also an undetectable one, and nobody ran a remedy.

## Options

| Option | Result |
|---|---|
| Keep the exemption, and add the remedies | Rejected: it passes 0.6.0's core, whose guesses are the bugs |
| Judge by the times of the faults alone, as `bench` does | Rejected: a repair can wait for a quorum for minutes, and times cannot tell an erasure from a loss |
| Ask the nodes what they have | Rejected: a node that is wrong would excuse itself |
| Snapshot every disk at each disk fault and failed read, and read them only to judge a failure | Chosen. Pages are shared, so a seed without a failed read pays only for the snapshots |

An error is now right only if a fault removed the last copy, or if the receiver or the lead had to start a new history or was waiting for that.
[The checks](../lab/harness/README.md#expected-errors) has the conditions. The one exemption is an undeclared block-level rollback together with a second disk fault.

## The new checker on the old core

Seeds 1 to 400, with the replication and erasure of 0.6.0 (commit fd82d544):

| Mix | Failed seeds | `P1/erased-data` | `P1/lost-data` | `P1/read-after-release` | `P2/conflict` |
|---|---|---|---|---|---|
| `many-disks` | 57 | 274 | 9 | 172 | 8 |
| `durability` | 39 | 240 | 22 | 16 | 0 |

Each half of the redesign by itself, on seeds 1 to 100:

| Core | `many-disks` | `durability` |
|---|---|---|
| 0.6.0 | 18 seeds fail; 79 erasures, 30 undone releases, 6 conflicts | 11 seeds fail; 46 erasures, 4 undone releases |
| With erasure by evidence (fd6a722e) | 15 fail; no erasure, but the same undone releases and conflicts, and 26 failed reads | 10 fail; no erasure |
| With directory votes too (9ca7b178) | No wrong answer or loss | No wrong answer or loss; 2 seeds never recover |

Seven planted bugs test the new checks. Each is caught:

| Planted bug | Check | First seed |
|---|---|---|
| `vote-by-host` | `P1/read-after-release` | `many-disks` 2 |
| `waive-omitted-witness` | `P1/read-after-release` | `durability` 35 |
| `erase-without-evidence` | `P1/erased-data` | `many-disks` 20 |
| `orphan-every-unknown-copy` | `leak/orphans` | `power-loss` 1 |
| `recover-without-quarantine` | `P1/read-after-release` | `many-disks` 25 |
| `drain-last-witness` | `P1/unsafe-drain` | `durability` 10 |
| `hand-over-without-a-copy` | `P1/lost-data` | `membership` 1 |

The first version of `P1/unsafe-drain` missed its planted bug: the draining host still had unreleased flows, so its drain could not end anyway.

## The undiagnosed seeds of 0.6.0

All eight replay on 838f1ca7. The causes are from their logs of faults, requests and witness frames. Seeds now draw other runs, so none can be repeated on the new core.

| Seed | Violation | Cause | Rule that removes it |
|---|---|---|---|
| 76107144 | `P2/conflict` | Lead 4 and its witnesses 5, 6 and 7 all return to disks from before the success, and the coflow misses | Restored directories do not vote |
| 76107174 | `P2/conflict` | Lead 5 and witness 0 are emptied, and witnesses 6 and 1 restored. The coflow misses | The same |
| 76300753 | `P1/two-attempts` | All three hosts are restored. The coflow misses, and its partial result has a rejected attempt | The same |
| 76367066 | `P1/incomplete` | Of three hosts, the lead and one witness commit a success while the other is cut off, and are then emptied. The empty witness's vote elects the lead, and the coflow misses | An emptied directory does not vote |
| 76157004 | `P3/split` | The lead and two witnesses are emptied within 60 ms of the success. The coflow resumes as admitted, and the checker counts from its first end | The same, and `recover` resumes nothing |
| 76147028 | `P1/read-after-release` | Receiver 2 releases the flows in its second history. It returns to a disk of its first 91 s later, when the record has expired, and merges the two | Histories never merge |
| 76301396 (K763) | `P1/read-after-release` | The same merge, 57 s after the release. The receiver had been emptied once more, and one of its two witnesses is restored with it | The same |
| 76237105 | `P1/read-after-release` | Receiver 2 has merged two histories. Both its witnesses lose the release within a second of it, and it returns to an old disk 50 s later. Why the refilled witnesses did not restore the release was not traced | A restored table is not used without `recover`, which quarantines it |

If those restores are undeclared and at block level, all but 76367066 and 76157004 are the exempt case.

## What the campaign found in the redesign

| Seeds | Failure | Fix |
|---|---|---|
| `durability` 79 and 162, `many-disks` 158 | `recover` refused for ever, because only the owner's memory still had a witness set | It accepts that set |
| `durability` 18 | An owner without facts stopped its retries during a joint change, and asked for `recover` on a healthy cluster | It sends heartbeats |
| `membership` 16, 45 and 76 | An owner without facts did not notice voters that were lost 30 s apart, and needed `recover` | The same |
| `membership` 2, 20, 36 and 42 | Directory ids took the permanent records beyond 8 KiB | Smaller records |
| `durability` 104 and 514 | The deputy of a drained and omitted owner lost its quorum, and `lagging_witnesses` stayed at 1 | That replica no longer counts |
| `many-disks` 228 and 237 | A receiver ran `recover` without a manifest, in the incarnation for which a copy was written, and the holder erased the last copy | `recover` ends the copies' generation |
| `durability` 100180 | `Read` gave `data_loss` while the receiver's cluster file omitted the holder, and succeeded later | It gives `unavailable` until that holder is declared removed |
| `membership` 66, 68 and 99 | No deputy ran for an absent owner without facts, which then needed `recover` and blocked a drain | Deputies run for every owner |
| `durability` 200718 | An owner resumed a superseded history and confirmed a release there. It then found the recovered history, and discarded its table | It stops with a conflict. [K1003](bugs/bug-1003-superseded-history-undoes-release.md) remains while the recovered history is out of reach |
| `durability` 201775 and 204021 | The gauges were 0 for two seconds although two witnesses had other directories | Those count as lagging |
| 21 of about 7,500 `standard` seeds from 200001 | A rate limit that was learned from the losses of a fault outlived it, and small coflows missed 1.5 s after the heal | Only the losses of peers that are being heard count |
| `durability` 201143 | A holder erased the copy of a failed `Send`, which had become the last one | See [K1060](bugs/bug-1060-copy-of-failed-send-is-erased.md) |
| `durability` 200199 | A restored replica of an omitted owner kept `lagging_witnesses` at 1 | See [K1061](bugs/bug-1061-backup-of-omitted-owner-lags.md) |
| `membership` 302046 | A host was lost in the millisecond after its addition, and needed `recover` at its return | See [K1062](bugs/bug-1062-host-lost-at-its-first-start.md) |

## Where the new checker was wrong

| Seeds | Its error | Change |
|---|---|---|
| Half of `many-disks` | A job waited for the remedy in a quarantine's message, which is optional | It waits only after `unavailable` |
| `many-disks` 217, 482 and 561 | A read ended before a `recover` that then kept every fact | An error is right while the host awaits its remedy |
| `many-disks` 523, 9400241, 9400513 and 9400560 | It expected the bytes of flows that had been released by their ids | It omits those |
| `many-disks` 673, `durability` 328 and 100725 | A copy had been handed over before the faults, but was still on the disk | A handed-over copy does not count |
| `many-disks` 1153, 1254, 1363 and 1727 | Faults destroyed every copy. A repeated `Send` wrote another, failed with `outcome_unknown`, and erased it | That copy counts once the receiver has stored it |
| `durability` 9300067 | A `recover` that had timed out went on, and quarantined the flows | It counts as a recovery |
| `membership` 200656, 201145, 300174 and 304071 | It expected an added host to drain while it still waited for `init`, which refuses while most of its nearest hosts are down | A host that waits for `init` during a fault need not drain |
| `durability` 101238 | All three disks were emptied within 25 ms, and the receiver had started a new history in between | It follows each history, not each owner |

One more report was the checker's. In `many-disks` 304093 on the core of commit 3102ee38, a recovered receiver returns to a backup of its superseded
history, and 10 ms later a read with `allow_unknown_status` gets no flows. Failed reads shared a snapshot for 100 ms, so the checker saw the backup's sealed manifest, which the
daemon must discard. Each now has its own; see [K1063](bugs/bug-1063-many-disks-seeds-lose-flows.md).

For the handed-over copies, two wrong guesses came first: to ask the running store for its groups, and to take a second snapshot half a round trip after
the fault. Each fixed one seed, but small copies share a group, which stays until its last copy goes.

## Campaigns before commit 21b29b59

Each cell has the seeds with a violation, of those that ran, from seeds 100001, 200001 and 300001.

| Mix | Commit 66132bf8 | Commit 05c1b574 | The core of commit 3102ee38 |
|---|---|---|---|
| `standard` | 0 of 7,500 | 21 of about 7,500, all `progress` | 0 of 2,400 |
| `many-disks` | 0 of 1,250 | 3 of 5,000, all `progress` | 1 of 600 |
| `durability` | 3 of 1,250 | 5 of 5,000 | 0 of 600 |
| `membership` | | 10 of about 1,300, all `progress` | 3 of 600, all `progress` |
| `long-outages` | 0 of about 700 | | 0 of 400 |
| `power-loss` | | | 0 of 400 |
