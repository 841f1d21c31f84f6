# The check of real daemons with an operator

**Problem.** Directory ids, `init`, `recover`, `adopt` and orphans had run only in the simulator and on idle daemons. A tester who wrote none of
that code extended the [load and its checker](../tests/reproductions/history/README.md) with an operator who follows the errors and the manual.
[The manual](../docs/promise-checks.md#real-daemons-with-an-operator) lists the faults and the checks.

`lab/audit` was the other candidate. It has no partitions or power loss of its own, and no single process that sees every host, which an operator needs.

## The promises that were checked

| Source | Promise | Check |
|---|---|---|
| Brief, P1 | A complete coflow has every byte of every flow, exactly once; one attempt is accepted | Digests of every `Send` and `Read` |
| Brief, P1 | Nothing acknowledged is lost with one disk at a time; after several, the bytes stay while a disk has them | Final reads, and exported orphans |
| Brief, P2 | A status only moves forward, observers agree, and a notice precedes the deadline | Every update, with 40 ms of tolerance |
| Brief, P3 | Senders share one priority 200 ms after a fault | Stamps |
| Brief, P4 | Every request ends, and no unfinished flow is reported done | Every call |
| Guarantees | A release that has returned survives old and empty disks; `not_found` needs a release | Reads after releases |
| Guarantees | Ordinary faults need no operator, and restarts leave no orphan | The remedies that ran; the gauges |
| Guarantees | After `recover`, earlier flows are quarantined, and `allow_unknown_status` returns them | Final reads |
| Operations | Each named remedy ends, and every host is then repaired; all storage is freed in the end | Exit statuses; the gauges |
| Gathers | A reply has the handler's bytes, a shard has one result, and a handler runs once on a node | Every reply and handler run |

## Results

These are processes on one machine with 32 CPUs, at a load average of 100 to 500 from other work. Each of the nine mixes ran on 2, 3 and 32 hosts, with
`--first-seed 910600 --duration 60` and `upgrade` as the first mix. The commit was 7a29cb7a, with the first half of the fix of K1004.

| Faults | Coflows that succeeded | Reads | Gathers | New histories |
|---|---|---|---|---|
| 483 | 26,181 | 139,917 | 50,202 | 87 |

| Acknowledged, unreleased flows at the end | Count |
|---|---|
| Read with their status | 29,554 |
| Read without a status, after `recover` | 1,957 |
| Exported as orphans | 20 |
| Lost with both of their disks, after several were lost at once | 444 |

No run delivered a wrong byte or a conflicting status, undid a release, or erased a last copy. The six runs of `restarts` and `power` left no orphan.
23 runs passed. Seeds 910609, 910619 and 910620 failed by the last two [mistakes](#mistakes-in-the-check) below, and passed on 2b807bd7 with the fix of K1004 once those were corrected; the tables count these
repetitions. Seed 910621 failed with `B8`, which is not diagnosed: 2 s after a partition, a host with a new disk sent a coflow at the normal priority for 366 ms, 23 s after its demotion.

About 60 earlier runs on 2 to 32 hosts, with seeds from 910100, found K1004 and the other mistakes. Those from 910400 on had leaking partitions.

## Findings

| Finding | Found by | State |
|---|---|---|
| [K1003](bugs/bug-1003-superseded-history-undoes-release.md): old voters undo a release after a `recover` and a lost disk | Reading the quorums | See its record |
| An original directory that returns after the host has run on another is an undeclared rollback. With a second lost disk it undoes a release | A directed script, `returned_directory_undoes_release` | The fault model and the restore procedure now name it |
| [K1004](bugs/bug-1004-late-miss-reports-release.md): `Read` reports a release that did not happen | Seed 910405 | Fixed |
| [K1000](bugs/bug-1000-four-hosts-stop-after-disk-replacement.md), [K1001](bugs/bug-1001-idle-entries-block-disk-replacement.md): two disk replacements need an operator, unlike on 0.6.0 | Directed scripts | Open |
| [K1002](bugs/bug-1002-upgrade-on-full-disks.md): an upgrade on full disks | A directed script | Fixed |
| A backup that is copied over a newer directory makes the log corrupt, and the daemon refuses it | A directed script | The procedure now empties the directory first |

These directed runs on idle daemons found nothing: replacing every disk twice in turn, on 2, 4 and 8 hosts; shrinking from 6 hosts to 2, by drains and by losses; replacing every host;
restoring one cold backup of a cluster twice; upgrades with a host down, and after 0.6.0 had replaced disks and hosts; kills during `init`; `init` on a host that was not new, which
ended in two histories and orphans; `recover` on full disks, and with 20,000 flows; and bad input to the four commands.

## Mistakes in the check

- The partitions matched a sender by its UDP port. Once a host could change its source port, it evaded them, and a directed script failed its precondition. The namespace now drops
  every datagram from an ephemeral port, so this check does not cover the change of source ports.
- The checker called it a violation if a request of a `finish_late` coflow failed before the coflow succeeded. That is documented, so the two rules now need an earlier success.
- The load deleted a host's entry without listing it in `removed_host_ids`, which the manual requires. Drains then waited for that host.
- At a load average of 150 to 300 on 32 CPUs, a catch-up took up to 13 s, and the rule `S15` allows 5 s. Seeds 910101, 910313 and 910400 failed so. The limit is unchanged.
- The operator did not know the remedy for a backup of a running daemon that lacks a log segment, so seeds 910315 and 910502 never ended. Both pass now that it empties that directory.
- The last `Release` was not repeated when a concurrent `Read` made it fail, so a coflow remained.
- A daemon that is stopped on a full disk exits with 1 after 30 s, as documented. That counted as a crash.

## The second check

A second tester tightened the checker, and ran it on fresh seeds.

| Rule | It excused | It now needs |
|---|---|---|
| `S9`, a released flow | Any read without a status after a `recover` | A loss of that host's disk between the release and the `recover` |
| `B4`, `data_loss` | Any `recover`, or lost disks anywhere | The receiver and a holder in one loss of disks, before the read |
| The holder | Any host that ever lost a disk | A sender, or after a fault a host that listed a copy of the coflow just before the loss |
| A flow that is only an orphan | Always | The loss of the receiver's disk together with others |
| Other errors | Lost disks or a missing quorum anywhere | The same on the caller, the lead or the receiver |
| The final reads | A coflow of any removed host | A removed lead or receiver |
| A late notice | Any overlap with a stall | A stall that is as long. CPU time beyond the job's own work is no stall, in `lab/audit` too |

In one history of 12 hosts with lost disks (seed 1120002), the self-test's reads of released flows gave 88 findings of 90 instead of 25, and its false `data_loss` errors 68 of 97 instead of 45.
A first version allowed the job only 100 ms of CPU time in a stall, and wrongly reported its own backlog of calls in seed 1120000.

These runs were on a9815008 with the fixes of K1120 and K1121, for 60 s of faults each: every mix on 2 and 3 hosts from seed 1121000, and six mixes on 32 hosts from seed 1122000.
They shared 20 CPUs with other work, at a load average of 80 to 130, and the jobs that were examined were stalled for most of each second.

| Faults | Coflows that succeeded | Reads | Gathers | Final flows read | Without a status | Orphans | Lost with both disks |
|---|---|---|---|---|---|---|---|
| 239 | 7,018 | 111,189 | 18,347 | 8,409 | 401 | 2 | 139 |

No run delivered a wrong byte or a conflicting status, undid a release, reported a false `data_loss` or erased a last copy. The five runs of `restarts` and `power` left no orphan. **15 of the 24 runs passed.**

| Seeds | Report | Diagnosis |
|---|---|---|
| 1121002, 1121004, 1121006, 1121013, 1121015 | `S15`, and one `B4`: `outcome_unknown` after a success, with `finish_late` | In three of the five coflows that were traced, the call began before the success was seen, and its job was stalled, so the error probably preceded the success. In two, a restarted host took over 5 s to answer. The repeated calls got their answers |
| 1121004, 1121005, 1121011 | `G3`: four late notices | The two that were read were 73 and 191 ms late, by the new rule for stalls. Not diagnosed |
| 1121016 | `S4` | Three recoveries took 24 to 35 s, and ended up to 2 s before the limit. The cluster then repaired itself |
| 1122000 | `S4`: in an upgrade from 0.6.0, a host had 11 unrepaired flows for over 60 s after it was upgraded and restarted twice | **Not diagnosed.** The run ended its upgrades there, after 15 faults of that kind. Every final read succeeded, and the gauge was 0 after the releases |

The split of seed 910621 did not recur, and its logs no longer exist.
