# The independent check

The core and its checker were rewritten together, so they could share a blind spot. Someone who wrote neither
listed the promises from the design and the user docs, and built `lab/audit` on the public Python client. It was first run on
0.4.0, and then extended for 0.5.0, again by someone who wrote none of the product.

## The promises

| Promise | Check |
|---|---|
| P1: every delivered byte was sent, and a reply is never a mixture of two runs | `wrong-bytes`, `wrong-request` |
| P1: one result for each shard, one accepted attempt for each flow, and identical attempts succeed | `duplicate`, `two-attempts`, `false-conflict` |
| P1: complete means every flow; a miss names the absent ones; a read has a status | `incomplete`, `unreported-absence`, `read-without-status` |
| P1: acknowledged data survives the total loss of a host, any crashes and power losses, disk losses that are a repair time apart, additions and removals of hosts, and any change of its source | `lost-data`, `no-final-read` |
| P1: a drain hands over the copies of the flows that its host sent or held | `lost-data`, `failed-command` |
| P1: `data_loss` means that no host has a copy, and a search ends with `unavailable` only while a member is silent | `false-data-loss`, `lost-data` |
| P1: a flow reader returns the same bytes at any offset, also after a release, a restart or a loss of the disk | `wrong-bytes`, `unexpected-error` |
| P1: released bytes are never delivered again | `read-after-release` |
| A recomputable coflow keeps every promise until its receiver or lead restarts, and then fails only its reads | All checks |
| A shed coflow has one update, accepts no `Send` and delivers nothing; bulk and `finish_late` are never shed | `shed-coflow` |
| P2: the status moves forward, and all observers agree | `backward`, `conflict` |
| P2: a notice precedes the deadline, `demoted` never follows it, and late bytes complete nothing | `late-notice`, `no-notice`, `late-demoted`, `late-complete` |
| P3: one priority within 200 ms of a heal | Not in `lab/audit`: `coflow bench --faults random`, so not independent |
| P4: every request ends, and unfinished flows are never reported done | `unfinished`, `false-success` |
| After a move, the old receiver acknowledges and delivers nothing as complete, and the new one has every promise above | `moved-success`, and all others |
| A move that fails with `conflict` has moved nothing | `false-refusal`, `false-conflict` |
| A node runs a handler once for each request, unless it restarts | `repeated-handler` |
| At most `concurrency` requests are unanswered | `concurrency` |
| `enough_replies` means at least `min_reply_count` replies | `wrong-result` |
| A reload succeeds, and a host that received no stored flow can be drained | `failed-command` |
| Embedded nodes keep the same promises | All checks |

`lab/audit` does not cover retention, nested gathers, metadata, full or damaged disks, several users, skipped
status steps, the drain of a lead or receiver, or that a planned restart fails no query. It checks that workers and
replicas give right answers, not how well they are scheduled. Python always allows concurrent notices and queues the replies, so two
promises to C and C++ jobs are outside it too: notices under the default serialized callbacks, and that no reply callback starts after the deadline.

## Method

A job on each host runs gathers of 1 to 64 shards with 1 to 3 replicas, and stored coflows of five shapes. A quarter
of the flows have a second attempt, identical or conflicting, up to 12 s later. Up to three hosts watch each coflow.
Receivers read repeatedly around partial and whole releases, and at the end read every flow, released or not. Each API
must complete half of its coflows on every host and in every fifth of the run. The workload itself makes about one
stored coflow in seven miss. `tests/python/test_audit_checker.py` alters a correct history to make each check fire.

For 0.5.0, three in ten bulk coflows move a receiver. Half of the moves race with the completion, and in the others one flow is
withheld until the move. Half of the moved flows are sent again with other bytes. Every source is overwritten when its `Send`
ends, and a file is also truncated. A second service has two workers on each host and handlers of 10 ms on average, of which
0.2% fail. Its gathers vary `required_reply_count`, `min_reply_count` and `expected_handler_time`.

From seed 71 on, a host that will be drained sends its share of the flows, and three reads in ten use flow readers, which the job
reads again up to 6 s later. From seed 72 on, a tenth of the coflows are recomputable, and the fault `throttle` lets a node run for
2 ms in every 100, which makes leads shed.

These cases are exempt and counted:

- An update is late by no more than the measured stall of the job's event loop. This is generous, because a busy Python loop counts as stalled.
- A watch began too late, was refused or died with its job.
- A read before the final one fails with `unavailable` or `outcome_unknown`.
- A read fails after the receiver and a possible holder of the second copy lost their disks within the repair time. The history
  does not name the holder of a flow within one host, or of a copy that was rebuilt or handed over, so any host counts for those.
  The receiver must not have delivered the flow since its loss.
- A read of a recomputable coflow fails after a restart of its receiver, or with another error than `data_loss` after one of its lead.
- A request names a host that has been removed. It is checked as a refusal, so a final read of acknowledged flows must still succeed.

A host that is lost for good makes no final reads.

## Results for 0.5.0

"Read back" counts the acknowledged, unreleased flows that the final reads requested. "Late" counts the exempt late notices,
of all that were checked. The one machine was shared with other work; seeds 7, 21, 41, 42, 45 and 62 to 75 had 8 CPUs to themselves.

| Commit | Seed, hosts | Gathers | Stored | Read back | Late | Result |
|---|---|---|---|---|---|---|
| *Processes on one machine, 200 Mbps* | | | | | | |
| 62e84d2 | 7, 4, with the unchanged check of 0.4.0 | 1,943 | 9,536 | 6,615 | 21 of 25,210 | Passed |
| 62e84d2 | 7, 4 | 3,818 | 9,377 | 6,536 | 33 of 26,569 | Passed, with no exempt loss |
| 62e84d2 | 21, 8 | 8,722 | 5,334 | 4,382 | 26 of 22,827 | Failed: the drain; 36 `unfinished` and 30 `no-final-read`. 3 exempt losses |
| 62e84d2 | 22, 7 | 2,959 | 2,145 | 1,430 | 52 of 8,409 | Failed: the drain |
| 76ce87c | 23, 5 | 4,073 | 3,086 | 2,287 | 39 of 11,575 | Passed |
| 76ce87c | 24, 3 | 4,931 | 2,182 | 1,181 | 22 of 9,730 | Passed |
| c554f15 | 41, 8 | 8,389 | 5,345 | 4,386 | 21 of 22,365 | Failed: the drain; 17 `unfinished`, 11 `no-final-read` and 2 `false-conflict`. 2 exempt losses |
| c554f15 | 42, 4 | 3,788 | 9,474 | 6,642 | 32 of 26,593 | Passed, with no exempt loss |
| c554f15 | 43, 6 | 4,698 | 3,635 | 2,719 | 65 of 13,903 | Failed: 1 `false-conflict` |
| c554f15 | 44, 3 | 4,861 | 2,205 | 1,270 | 27 of 9,716 | Failed: 4 `false-conflict` |
| 5cfb193 | 45, 4 | 3,891 | 9,426 | 6,491 | 22 of 26,796 | Failed: 2 `false-conflict` |
| 5cfb193 | 46, 6 | 4,916 | 3,541 | 2,354 | 40 of 13,838 | Failed: 2 `false-conflict` |
| Before b02a847 | 61, 8 | 7,302 | 4,442 | 2,184 | 1,548 of 18,284 | Failed `progress` only, with 55 runnable threads on its 24 CPUs. 24 exempt losses |
| Before b02a847 | 62, 8 | 8,646 | 5,668 | 4,872 | 17 of 23,623 | Passed. 86 exempt losses |
| Before b02a847 | 63, 4 | 3,948 | 9,425 | 6,410 | 40 of 26,649 | Passed, with no exempt loss |
| Before b02a847 | 64, 6 | 3,473 | 2,292 | 1,613 | 5 of 9,023 | Passed, with no exempt loss |
| Before 69eb55e | 65, 8 | 8,598 | 5,494 | 4,586 | 36 of 22,967 | Passed. 78 exempt losses |
| Before 69eb55e | 66, 3 | 3,691 | 1,706 | 1,005 | 19 of 7,434 | Passed, with no exempt loss |
| 53c1cfd | 71, 7 | 5,493 | 3,172 | 3,084 | 22 of 13,670 | Passed, with no exempt loss |
| 53c1cfd | 72, 5 | 2,744 | 5,106 | 3,685 | 44 of 14,562 | Failed: 33 `shed-coflow`, with 240 shed coflows |
| 45750da | 72, 5, after the fix | 2,699 | 5,176 | 3,418 | 48 of 14,640 | Passed, with 315 shed coflows |
| 8d43c06 | 73, 8 | 8,759 | 5,452 | 5,220 | 15 of 23,088 | Passed. 73 exempt losses |
| 8d43c06 | 74, 4 | 3,825 | 9,268 | 6,898 | 29 of 26,341 | Passed, with no exempt loss |
| 8d43c06 | 75, 6 | 3,485 | 4,587 | 3,729 | 11 of 14,694 | Passed. 42 exempt losses |
| *Separate machines, 4 cores each, MTU 1,500* | | | | | | |
| e535e1d | 31, 16 | 50,250 | 20,055 | 12,507 | 131 of 105,643 | Failed: the drain |
| e535e1d | 32, 16 | 40,872 | 16,672 | 10,672 | 82 of 86,533 | Passed |
| ac4b13e | 31, 16 | 48,706 | 19,443 | 13,797 | 220 of 102,039 | Failed: 1 `unexpected-error`. No exempt loss |
| 2040451 | 33, 16 | 37,783 | 15,170 | 9,807 | 159 of 79,563 | Passed. 36 exempt losses |

| Seeds | Options |
|---|---|
| 7, 42, 45, 63, 74 | `--duration 100 --gather-rate 5 --stored-rate 25 --fault-interval 5 --fault-duration 0 1 --faults old-disk empty-disk kill-with-job pause` |
| 21, 41, 61, 62, 65 | `--gather-rate 10 --embedded-hosts 1 2 7 --changes add:7@14 drain:3@28 remove:3@50 lose:5@36 remove:5@78` |
| 22 | `--duration 70 --gather-rate 5 --stored-rate 6 --limited-rate 3 --embedded-hosts 1 6 --changes add:6@10 drain:3@18 remove:3@38 lose:5@28 remove:5@50` |
| 23, 43, 46 | `--duration 130 --gather-rate 5 --stored-rate 6 --limited-rate 3 --fault-interval 12 --faults kill pause kill-with-job terminate empty-disk old-disk empty-disk empty-disk old-disk --embedded-hosts 0 3 --changes lose:2@15`. Seeds 43 and 46 also have `add:5@40 remove:2@90`, and host 5 is embedded |
| 24, 44 | `--duration 130 --gather-rate 5 --stored-rate 6 --limited-rate 8 --embedded-hosts 1 --fault-interval 7` |
| 64 | `--duration 100 --gather-rate 5 --stored-rate 6 --limited-rate 3 --fault-interval 10 --faults kill pause kill-with-job empty-disk old-disk empty-disk empty-disk old-disk terminate --embedded-hosts 0 5 --changes lose:2@15 add:5@30 drain:4@55 remove:4@75` |
| 66 | As for seed 24, with `--duration 100` |
| 71 | `--duration 70 --gather-rate 8 --stored-rate 8 --fault-interval 7 --faults kill empty-disk pause old-disk kill-with-job empty-disk terminate --embedded-hosts 1 6 --changes add:6@10 drain:3@22 remove:3@44` |
| 72 | `--duration 70 --gather-rate 5 --stored-rate 20 --fault-interval 7 --fault-duration 2 5 --faults throttle empty-disk kill throttle old-disk kill-with-job throttle terminate empty-disk --embedded-hosts 1 --changes drain:3@12 remove:3@40` |
| 73 | As for seed 21, with `--faults kill empty-disk pause old-disk kill-with-job empty-disk throttle terminate` |
| 75 | `--duration 100 --gather-rate 5 --stored-rate 12 --limited-rate 3 --faults throttle pause kill-with-job empty-disk old-disk empty-disk throttle empty-disk old-disk terminate --embedded-hosts 0 4 5 --changes lose:2@15 add:5@30 drain:4@55 remove:4@75` |
| 31 | `--duration 150 --fault-interval 14 --faults empty-disk old-disk kill pause kill-with-job terminate empty-disk kill old-disk --embedded-hosts 1 5 9 13 15 --changes add:15@10 drain:3@20 remove:3@38 lose:6@45 remove:6@110`. Power losses of 1, 8, 1 and all 16 machines; three partitions of 3 to 6 s, one of them one-way |
| 32 | `--duration 120 --fault-interval 20 --faults pause kill-with-job kill empty-disk old-disk --embedded-hosts 0 2 4 6 8 10 12 14 --changes lose:9@15 add:4@30 remove:9@70`. Power losses of 8, 16 and 16 machines; one host cut off for 35 s; 0.5% loss, 2% duplication and 2% reordering |
| 33 | `--duration 120 --fault-interval 14 --faults throttle kill-with-job empty-disk old-disk throttle empty-disk pause --embedded-hosts 0 2 4 6 8 10 12 14 --changes add:4@10 drain:11@20 remove:11@50 lose:9@55 remove:9@100`. Power losses of 8 other machines during the drain, and twice of all 16; one host cut off for 5 s; 0.5% loss, 2% duplication and 2% reordering |

Seed 7, which lost flows in 0.4.0, now passes. One earlier run of it on a build with two copies had lost a flow, when a slow
`sync` in the script left only 1.2 s between two disk losses. The script's timing is unchanged; the checker now computes the repair
time from the recorded losses.

The second run of seed 31 has the options of the first, and the same kinds of power losses and partitions at newly chosen times.
Its drain succeeded in 9 s, and that of seed 33 in 21 s. After the power losses, 1,923 and 1,876 failed reads of recomputable coflows
were exempt. Commit 396e804 reverts the change of 2040451, and was not run itself.

| Finding | Afterwards |
|---|---|
| A move succeeded as its coflow missed. The new receiver's read of all flows named none of the moved flows as missing | Fixed in 5d2439c. It occurred once, in a trial run, so its absence afterwards is weak evidence |
| Since that fix, `MoveReceiver` can fail with `conflict` after the old receiver has dropped its flows and failed their sends | [Fixed](handover-and-search.md#the-move) in the product; the check is unchanged |
| A host that never sent or received cannot be drained, because it holds 10 to 22 second copies of other hosts' flows. All four drains timed out | [Fixed](handover-and-search.md#the-handover) |
| In seeds 21 and 41, a receiver lost its disk 28 s after another host was lost for good, which is within the repair time. Each read of a flow with both copies there waits 20 s before `data_loss`, and the final reads have 20 s | [Fixed](handover-and-search.md#the-search). Those reads concerned only flows from the lost host or within the receiver |
| A watcher of a shed coflow got `pending` with `at_risk` before `missed` if its daemon was late, although one update is promised | Fixed in bcb6766: the library's timer delivers the `missed` |
| `many-disks` seed 51401263: the lead and the only witness that had a committed move lost their disks 32 ms apart. The coflow resumed, and completed at the old receiver | Beyond the fault model, and now documented. The seed is not exempt, and still fails |
| Seed 31 at ac4b13e: a partition held a move until its coflow had missed, and the move then succeeded. A `Send` of a moved flow to the new receiver failed with `invalid_argument` ("Open did not list this flow for this receiver"), 2 ms before that host reported the miss. Apparently it still had its flow list from before the move, so `AcceptOffer` answered `kUnlisted` | Open. It occurred once and was not reproduced. Seed 33 passed without a fix |
| Four documents and comments still said that a source file must not change until the release | Corrected |

In seeds 71, 73 and 75, the final reads included 70, 106 and 129 flows whose sender had been drained before their receiver lost its disk.

The trial run, seed 21 for 32 s, is not in the table: the script passed `--socket` in the wrong position, so no host reloaded its
cluster file. The exemption for requests that name a removed host was added after it.

## Review of changed tests

Each of these tests or checks was changed together with the product. The verdicts are by a reader who made none of those changes.
The last row is the exception: its reader wrote the replacement, at the request of the run's author.

| Change | Verdict |
|---|---|
| The silence test after a release allows heartbeats | Looser than needed: it accepted any witness frame, such as a repeated write or scan. It now accepts only exchanges of the receiver that store no value and request no sync. The bound on datagrams stays. That a cluster falls silent is no longer a promise |
| The campaign's recovery gather calls a service with unlimited workers | As strict. All workers were unlimited before, and a second gather now requires the limited ones to be free |
| `lab/audit` exempts a loss after two disk failures | Too loose. It also matched two losses of one sender's disk, a loss that a later delivery had disproved, and `unavailable` without a silent host. All three now fail |
| `lab/audit` exempts a request that names a removed host | Too loose: it applied to any host that left, at any time. It now applies from the removal |
| The tests of `ThresholdTest` and `OverloadDetectorTest` were deleted with their classes | One case was lost: no test of shedding used `share_weight`. `UserWithALargeShareWeightIsNotShedForAnother` restores it, and fails with equal weights. `SheddingTest` has the shares and the usual rate, `BulkThrottleTest` the queries beside bulk, and `PauseShedsNothing` the draining queue |
| Dask: the kill of every daemon, and the loss of a worker, wait for splits instead of flows | Looser by themselves, because no flow exists at that time any more. Three further tests kill daemons or a worker during the transfer, so the set is stricter |
| Dask: the missed deadline comes from a slow link | As strict |
| Dask: the cancellation comes during the transfer | It lost the cancellation while an input is blocked, which is now a test of its own |
| `MoveFailsIfTheCoflowMissesBeforeTheNewReceiverKnowsOfIt` was replaced by two tests | Stricter. The old one required `conflict` for a move that had been made. The new ones check each answer against a read, and keep the old test's concern, that the new receiver omits no flow |
| The campaign's drain waits for every gauge, but ignores `catching_up` while a fault lasts | Stricter. The old check looked only at `witnessed_hosts`, with the same exemption as now, and never at `catching_up`. A new or restarted host is documented to wait for silent ones |
| A step backward across a job's restart is `P2/conflict`, which `many-disks` exempts | Looser than its argument, which needs the loss of the lead's disk. It is `P2/backward` again unless that disk was lost or restored. Seed 12403490 passes |
| The recorder of gathers holds a notice until the start is recorded | As strict: the notice keeps its time |
| `StandbyNotifierTest` follows the narrower lock; the test of mapped flows uses a reader; `bench` verifies through readers | As strict. The reader is also read after the release |
| `BulkKeepsTheRateOfItsDeadlineWhileTheEventLoopIsLate` became two tests | Its bound now holds for stalls of 100 ms instead of 40, and the opposite is asserted for 40 ms. That is an intended change of behaviour; both keep 99% of the queries on time |
| `SlowDiskBoundsTheUnscheduledBytesThatWaitForIt` disables shedding | As strict. Both bounds are unchanged, and only this way does the load reach the limit |
| Four mutants follow moved code | As strict: each plants the same bug |
| `P2/late-complete` failed for a gather whose update was recorded 0.17 ms late | The check was wrong. The promise concerns the reply callbacks, and a thread can lose its CPU after any reading of the clock. It now uses the return of the last reply callback, with no exemption for stalls. A late `complete` without an earlier notice is still `P2/late-notice` |

## Results for 0.4.0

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

## What it found in 0.4.0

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
