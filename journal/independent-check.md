# An independent check of 0.4.0

The core and its checker were rewritten together, so they could share a blind spot. Someone who wrote neither
listed the promises from the design and the user docs, and built `lab/audit` on the public Python client.

## The promises

| Promise | Check |
|---|---|
| P1: every delivered byte was sent, and a reply is never a mixture of two runs | `wrong-bytes`, `wrong-request` |
| P1: one result for each shard, one accepted attempt for each flow, and identical attempts succeed | `duplicate`, `two-attempts`, `false-conflict` |
| P1: complete means every flow; a miss names the absent ones; a read has a status | `incomplete`, `unreported-absence`, `read-without-status` |
| P1: acknowledged data survives any crashes, and disk losses that are a repair time apart | `lost-data`, `no-final-read` |
| P1: released bytes are never delivered again | `read-after-release` |
| P2: the status moves forward, and all observers agree | `backward`, `conflict` |
| P2: a notice precedes the deadline, `demoted` never follows it, and late bytes complete nothing | `late-notice`, `no-notice`, `late-demoted`, `late-complete` |
| P3: one priority within 200 ms of a heal | Not in `lab/audit`: `coflow bench --faults random`, so not independent |
| P4: every request ends, and unfinished flows are never reported done | `unfinished`, `false-success` |

`lab/audit` does not cover embedded nodes, `MoveReceiver`, nested gathers, full disks, several users, skipped
status steps or repeated handler runs.

## Method

A job on each host runs gathers of 1 to 64 shards with 1 to 3 replicas, and stored coflows of five shapes. A quarter
of the flows have a second attempt, identical or conflicting, up to 12 s later. Up to three hosts watch each coflow.
Receivers read repeatedly around partial and whole releases, and at the end read every flow, released or not. Each API
must complete half of its coflows on every host and in every fifth of the run. The workload itself makes about one
stored coflow in seven miss. `tests/python/test_audit_checker.py` alters a correct history to make each check fire.

Three cases are exempt and counted: an update that is late by no more than the measured stall of the job's event
loop; a watch that began too late, was refused or died with its job; and a read before the final one that fails with
`unavailable` or `outcome_unknown`. The first is generous, because a busy Python loop counts as stalled.

## Results

The product was 57835e4, or a later commit with the same sources. "Read back" counts the acknowledged,
unreleased flows in the final read. "Late" counts the exempt late notices, of all that were checked.

| Seed, hosts | Faults | Gathers | Stored | Read back | Late | Result |
|---|---|---|---|---|---|---|
| *Processes on one loaded machine, 200 Mbps* | | | | | | |
| 1, 8 | 10 of six kinds, 8 s apart (the defaults) | 14,324 | 7,228 | 7,897 | 5 of 33,949 | Passed |
| 3, 3 | 14, 8 s apart | 1,744 | 3,436 | 2,373 | 1 of 9,462 | Passed |
| 4, 5 | 19 kills, empty and old disks, 6 s apart | 3,055 | 5,947 | 5,741 | 2 of 17,955 | Passed |
| 2, 6 | 3 outages of 33 to 38 s, two with empty disks | 3,214 | 4,337 | 3,135 | 12 of 13,683 | Failed `progress` |
| 7, 4 | 19, 5 s apart, at 25 stored coflows/s for each host | 1,846 | 8,785 | 6,048 | 134 of 22,951 | Failed `lost-data` |
| *Separate machines, 2 cores each, MTU 1,500* | | | | | | |
| 11, 16 | 5 power losses of 1, 8 or all 16 machines; 3 partitions, one of them one-way; 7 process and disk faults | 45,995 | 23,294 | 15,644 | 173 of 110,357 | Passed |
| 12, 16 | A partition and a power loss of 38 s; an empty disk; a power loss of all; 0.5% loss, 2% duplication and 2% reordering | 15,863 | 15,899 | 13,492 | 34 of 59,664 | Passed, with measured clocks (below) |

**Seed 7 loses acknowledged flows, in both of two runs.** Host 1 returns empty, with 34 MB in 1,499 flows to fetch.
After 4.4 s the repair is unfinished, and a sender is killed whose copies are in memory or in files. Then 7 and 13
reads fail with `data_loss`. The repair ran at about 60 Mbps of 200, so the second fault is within the repair time as
`guarantees.md` defines it. On an idle cluster such a repair takes 2.0 s; the slowdown under load was not
diagnosed. The options are `--duration 100
--gather-rate 5 --stored-rate 25 --fault-interval 5 --fault-duration 0 1 --faults old-disk empty-disk kill-with-job pause`.

Seed 2 completed 432 of 867 stored coflows in one fifth of the run. One host of six was down for most of that
time. In an earlier run of that seed, coflows without the failed host completed at 74% to 91% throughout.

P3, on one machine: `coflow bench --workload mixed --hosts 16 --faults random --duration-s 20` with seeds 9101 to
9103 found no violation in 68 faults, 1,180 demotions and 462,420 stamps. The longest split was 39 ms. Seed 9103 had
4 exempt read failures. With six such runs at once on 8501b0d and 74b12fa, one job got three notices up to 55 ms
late without a measured stall; that was not diagnosed.

## What it found

| Commit | Finding | Afterwards |
|---|---|---|
| 99c07e5 | A receiver that was down during a miss answered a read of all flows with no flows and none missing: 209 times in the first run | The read names the flows or fails with `missed` |
| 99c07e5 | A receiver is lost and stays away. Its three witnesses return empty, 36 s apart. Then it returns, and `Read` says that acknowledged flows "were released". Two witnesses were not enough to cause it | Witnesses refill each other; the same sequence returns the data |
| 99c07e5 | `bench` seed 9101 lost acknowledged flows in 2 of 4 runs. Eleven small copies stalled for over 3 s behind a shuffle and queries | Repairs get a tenth of the port; no loss in 4 runs |

The guess that any shuffle starves a repair was wrong: alone, with 1, 3 or 8 senders, it delayed a 200 KB repair by
0.07 to 1.5 s. The evidence for that fix is also thin, because three further runs without it lost nothing either.
With it, 0 to 11 copy stamps to the repaired host fall between seconds 5 and 8; without it, 7 to 57.

Scripted variations of 0.3.0's defects gave the expected answers on real daemons: ten disk losses in a row; reads
after a retention and after the loss of both copies; a partial release under an old disk; a replay after restarts;
another cluster's directory; a replaced directory and a truncated log; `/proc`, `/sys`, a device and a pipe as sources;
a truncated, altered or unlinked blob; paused daemons; 30 repeated sends on a draining host; a full table; the counters;
time namespaces at +1 day and -10 minutes; and a paused receiver. Unmapped uids, DSCP on the wire and slewed clocks were not tried.

## Mistakes in the check

- The stall probe first ticked every 2 ms and missed shorter delays. It reported three updates that were late by up
  to 1.5 ms more than the measured stall. It now ticks every millisecond, without gaps.
- The checker first allowed the machines' clocks a fixed error of 20 ms, and seed 12 failed with 23 `late-demoted`
  and 6 `late-complete`. Request times in both directions showed clocks up to 43 ms apart. The checker now bounds each
  pair's offset from those times, to about 3 ms. The same histories then passed; no run was repeated.
