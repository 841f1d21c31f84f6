# The independent promise check

A reader who wrote none of the code listed the promises (now `docs/guarantees.md`), read
`src/core` against them, and wrote a simulator scenario for each suspicion before any fix. The
random campaign reported no violation in 300 seeds with most of these bugs present: its jobs never
do these things.

## Bugs found

Each test is in `tests/promises` and failed before its fix.

| Bug | Seen (simulator) | Fix |
|---|---|---|
| The coflow key was XXH3 of the spec, and permissions were checked on the spec, but state was found by key. XXH3 is a sum of products, so a valid spec with another `owner_uid` and the same key takes about 8 tries. | Another user cancelled the coflow | BLAKE2b, also for the groups of senders' copies. Comparing specs at each lookup would not do: an Offer carries only the key. The cost is one compression for each key, not measured. |
| A receiver that recovers its disk has no flow list, so it stored a flow sent to it by mistake, and never matched the manifest. | Acknowledged flows unreadable | Remove the excess when the manifest confirms it; a removal record makes that survive a restart. |
| Every request required the lead to be in the cluster file. | After the removal of a dead lead, acknowledged flows could be neither read nor released | Required only for unknown coflows. |
| A release of a flow that had not been pulled back yet was confirmed and ignored. | The flow returned, and held its quota | The release waits for the recovery. |
| A bulk status waited for a witness without a bound. | With both gone, no status after 600 s, and the entry stayed | Announce alone `retry_period` after the deadline, when no incarnation can resume any more. |
| A Send that matched a backup copy was answered only at the release. | No answer in 600 s | The campaign found it too, and its fix landed first. |
| A sender that was down at the release returned after the tombstone had expired. | The coflow came back, and would never expire | Bulk tombstones last as long as copies. |
| A flow within one host was copied to its backup before the coflow's state was consulted. | All 100 MB sent after a Cancel at 100 ms; 5 KB sent for an expired deadline | Check at the start, and at least each second. |
| The receiver kept each blob's payload, which holds a descriptor once read. | The payload outlived the read | Get it for each read. |

Wrong guesses in the fixes:

- The local-copy fix first asked only the follower's view. A lead that is its own only sender has no
  view before its first Offer, and the test still sent 100 MB.
- The longer tombstones first had no budget. By arithmetic, 555 bulk coflows a second would have
  filled the table within the hour, and new coflows been refused.

Known and left, as limits in `docs/guarantees.md`: a short coflow can still reappear after senders
miss its release for a minute; several mistaken flows can still block a recovery; a complete blob
that is damaged on disk is an error, although its sender may have a copy; quotas are not per user.

## Order across groups on a full disk

The store lets drops, and earlier records without payloads, overtake other groups' blocked records.

| Dependency | Result |
|---|---|
| A lead's `complete` follows its own host's flows | The record has a payload (the manifests), and the durable sequence stops at the first blocked record. |
| A lead record follows its flow list | Can be reordered. Without the list the coflow is orphaned, not resumed. |
| The drop of a flow list follows the final lead record | Can be reordered; the same. |
| The drop of a released coflow follows its tombstone | Is reordered: a tombstone has a payload, contrary to a comment in the store. The release is not confirmed before both are durable, and a repeated one succeeds. Tested. |

## The store's failed-sync test

`LogTest.RewritesDataAfterAFailedSync` was changed before its first commit, so the history has no
earlier version to compare. It now inspects the store after the first attempt alone. Three bugs
planted in a copy of `log.cc` each fail it: ignoring the error (3 expectations fail), syncing again
at once (3), and retrying without rewriting the data (1, after the power loss).

## Planted bugs

`tests/mutants/run_mutants.py`; simulator, 300 campaign seeds and 60 power-loss scenarios.

| Bug | Reported as | Scenarios of 360 |
|---|---|---|
| None | | 0 |
| Announce before the sync | P1: acknowledged, but cannot be read | 5 |
| Deliver a flow twice | P1 | 360 |
| Move a status backward | P2 | 16 |
| Report `missed` after a restart, without evidence | P2: both complete and missed | 44 |
| Even hosts ignore demotions | P3 | 14 |
| Forget an unfinished flow when its receiver restarts | P4: requests never ended | 331 |

**At first the checker missed the first bug**: 300 seeds gave no P1 violation, only a leak. The
campaign fails hosts independently, so a sender's copy repaired what the receiver had not synced.
The power-loss scenarios cut every host at once, ten times, with 10 ms syncs; they are now also a
test of the unmodified code.

## A 4 GiB + 1 flow, killed at 3 GiB

`lab/benchmarks/resume/resume.py`; processes on one overloaded machine, one run each. Both files compared equal.

| Killed daemon | Sent again |
|---|---|
| Sender | 0 bytes |
| Receiver, which is also the lead | 0.63% |

The script pauses the receiver to read the sender's counter, so the bytes in flight reach its socket.
Without the pause, a sender's crash can cost one grant window.

## Fuzzing

`wire_fuzzer` runs three simulated hosts, so it is slow: 10 to 20 inputs a second under ASan and
UBSan on an overloaded machine. About 7,700 inputs there (8 process-minutes), and 73,000 random ones
in a release build, each of up to 48 steps, found nothing. That is a shallow search.

## Runs after the fixes

| Run | Faults | Violations |
|---|---|---|
| Simulator, `--campaign 500001:1500`, at 206c273 | 25,321 | 0; one priority within 38 ms |
| Processes on one machine, `bench --workload mixed --hosts 12 --load 0.5 --seed 77 --faults random`, at 206c273 | 23 | 0 |
| Simulator, campaign seeds 1 to 1500 and 300 power-loss scenarios, at c4816e8 (with pulled flows) | not counted | 0 |
| Simulator, seeds 1 to 2000 with `sampled_flow_count` 1, so that narrow coflows are pulled | not counted | 0 |

## The check of 0.2.0

At aeb799f unless stated, by a reader who wrote none of the code. Every run is listed, and none was
repeated. [promise-check-processes.md](promise-check-processes.md#the-check-of-020) has the runs on one
machine.

### Changes to tests and to the checker since bbaf7fb

| Change | Finding |
|---|---|
| P3: a fault of a backup's host excuses that host's stamps | An honest correction: that host is not a live sender. Its fault excuses no other host, and both sides have a test |
| The campaign checks the queue of every frame of a datagram | Stricter |
| `BulkBeyondItsShareIsDemotedAtOnce` was replaced | The policy changed on purpose. Three tests cover pending, admitted, and demoted beyond the whole port |
| `ReadVerified` sorts the ids | The core no longer sorts them. The client library does, as it did in 0.1.0. Duplicates still fail |
| `io_threads_test` also accepts undelivered datagrams; `ipc_test` no longer calls `Verify` | They follow the interfaces, with the same assertions |
| `bench` posts replies without a lock, and binds daemons to CPUs | Times are still taken in the callback, and the excuses are unchanged. Binding changes the on-time share, so compare commits under one harness |

The checker excuses a failed read if a sender died at any time before the read ended, which with
frequent faults is nearly always. A second checker, a script that shares no code with it, required
the death to come within 0.5 s of the disk's return. All 84 excused reads in the histories that it read
met that. It now also checks the timing of notices and P3, and it agreed with the harness on the
violations in each of those histories.

Reading the batches, the delayed syncs, the lazy timers, the rival attempts, the resend cursor, the
client and the Read thread found no fault. The sharded simulator refuses faults, and was not read.

### Simulator

| Run | Faults | Violations |
|---|---|---|
| Campaign 700,001 to 740,000 | 701,654 | 1 of P3 (seed 709867) |
| `ConvergenceTest`: 400 senders, outages of 10 ms to 60 s | 10 | 0; one priority after 22 to 43 ms |
| Planted bugs, in the order of the table above | | Caught in 4, 360, 12, 48, 11 and 349 scenarios; none without a bug |
| Fan-in and mixed traces, 512 hosts, seed 811 | 69 and 70 | 0; splits up to 58 and 130 ms |
| At 03ae171: planted bugs | | All caught; without one, 1 of P3 (power-loss scenario 19, fixed since) |
| At 03ae171: fan-in, mixed and crossed traces, seeds 715, 716 and 721 to 732 | about 100 each | 0 in 14 runs; splits up to 178 ms |
| At 03ae171: fan-in and mixed with 40 µs of CPU for each datagram, seeds 755 and 756 | 109 and 99 | 1 of P3 each: 232 and 255 ms |
| At bc9cdc1: campaign seeds 611439 and 611440, to confirm a [known limit](rival-attempts.md) | 76 | 1 of P1, after both copies were lost |
| At bc9cdc1, seeds 761 to 768: round trips of 3 and 10 ms, movable senders, a 32 KB buffer, 10 µs of CPU | about 100 each | 0; splits up to 188 ms |

With seed 811, coflows that touched no failed host were on time as without faults on the fan-in trace
(1,168 of 1,258), and 1.5 points less often on the mixed one (1,189 against 1,208 of 1,278).

**Seed 709867 (open).** A receiver pulls a complete coflow back after the loss of its disk, and the
lead restarts. One sender then stamps the low priority. Another stamps the normal one for 1,005 ms,
while its flow waits in a background lane. No deadline depends on it.

### Separate machines

16 VMs with 4 vCPUs, and the configuration and schedules of
[separate-machines.md](separate-machines.md#promise-runs). Single VMs had up to 31% steal time.

| Run | On time | Bulk on time | Longest split | Excused late notices | Violations |
|---|---|---|---|---|---|
| Schedule A, seed 31, 110 s: power losses, empty disks, partitions, pauses, clock steps, loss | 6,986 of 11,604 | 13 of 13 | 105 ms; 35 ms after a heal | 4 | 0 |
| The same without faults | 10,556 of 11,604 | 13 of 13 | 62 ms | 3 | 0 |
| Schedule B, seed 32, 80 s: a machine is destroyed at 8 s and replaced at 54 s | 4,303 of 8,745 | 7 of 9 | 204 ms | 7 | 1 of P3 |
| Seed 33, 60 s: all start with the daemon of 0.1.0; 10 power losses, each followed by the new one | 5,017 of 6,453 | 7 of 7 | 50 ms | 1 | 0 |

No read failed. In schedule B, 202 complete coflows count as unread, because the destroyed machine's
history was lost. Outside schedule A's period of loss, which affects every host, 6,189 of 6,630
uninvolved coflows were on time, and 6,038 without faults. That run had more steal time.

**The split of 204 ms.** The replacement's job sent a flow 1 s after its coflow had missed, and the
answer to its Offer took that long. A first Offer is repeated only after the acknowledgement delay (up
to 100 ms), two timeouts, and the allowance for a peer's lag (up to 100 ms), which is new. In the
simulator, 200 senders, a receiver that had been paused for 100 ms and one lost Offer give 217 ms, and
117 ms without the pause. That the real Offer was lost is a guess. Limiting the allowance so that an
urgent wait ends by 150 ms makes that scenario pass.

On one VM each, `lab/benchmarks/resume/resume.py` resent 0% after a crash of the sender and 0.60% after one of the
receiver, and both files compared equal.

### Repeated at eba7fea

eba7fea limits that allowance. A second reader who wrote none of the code then repeated the check. Every
run is listed, and none was repeated. The schedules ran on 16 new VMs with the same traces and
configuration; their faults came within 2 s of the earlier times. Single VMs had up to 38% steal time.

| Run | On time | Bulk on time | Longest split | Excused late notices | Violations |
|---|---|---|---|---|---|
| Schedule B, seed 32: a machine is destroyed at 8 s and replaced at 52 s | 4,362 of 8,745 | 7 of 9 | 76 ms | 6 | 1 of P2: `at_risk` 0.86 ms late |
| Schedule A, seed 31 | 6,242 of 11,604 | 13 of 13 | 126 ms, after a heal | 10 | 0 |
| Simulator, campaign 740,001 to 750,000: 174,210 faults | | | 115 ms after a heal | | 0 |

No read failed on the VMs. In schedule B, 167 complete coflows count as unread, all on the destroyed
machine before its loss. One run without the long split does not show that the fix removed its cause;
only the simulator's test does that for a lost Offer. Schedule A had 6.4 points fewer coflows on time
than at aeb799f. The VMs differed and there was no run without faults, so the cause is unknown. Seed
709867, the soak and the run with 0.1.0 were not repeated.

**The late `at_risk` (open).** Host 4 led a coflow with a timeout of 83 ms. The kernel counted only
0.12 ms of run-queue wait for its notice. The job recorded no request or reply in the 20 ms before the
notice, whereas the watcher on host 14 was told 4 ms before the deadline. Host 4 had 7% steal
time over the run. A descheduled vCPU fits, as in the
[earlier cases](separate-machines.md#late-at_risk-open), but is not shown, so this stays a violation.

**A bug in the second checker.** It excused that notice, because it applied one machine's stalls to
all machines. With stalls kept per machine, it agrees with the harness on both runs, and its verdicts on
the four runs at aeb799f are unchanged.

## The check of 0.3.0

At f2a17d8, by a reader who wrote none of the code. Every run is listed, and none was repeated.
[promise-check-processes.md](promise-check-processes.md#the-check-of-030) has the runs on one machine. The
promises are P1 to P4 of [guarantees.md](../docs/guarantees.md#promises). The harness and the second checker
read every history of `bench`, and agreed on each.

### The first pass

By a reader who wrote none of the code, while other work shared the machine. Every run is listed.

#### Changes to tests and to the checker

| Change | Finding |
|---|---|
| `PriorityTest.LateSenderThatLosesItsOffer…` cancels its coflow | As strict: without `kMaxUrgentTimeout` it fails with 218 ms |
| `DropFrames` takes a predicate; the replay requests overdue specs; `IgnoresAnswersToOtherPings` follows the new nonces | No assertion or excuse is weaker |
| The I/O thread records its wait after a standby's late notice | The same excuse as before, although a standby might have run |
| A client's stop is recorded when it is requested | Correct: replies are ignored from then. A notice due after that is no longer checked, as for any stopped job |

#### Bugs

| Bug | Evidence | State |
|---|---|---|
| P1: a backup that lost power offered its copy as fresh, so a lead without its disk refused it | Simulator, `BackupTest`; 0.2.0 passes | Fixed in b39261c |
| One stall of a sender made its bound on a lead's clock early for 1,000 times as long | Processes: after one 500 ms stall, 0 of 5 coflows of 250 ms completed, also 10 s later; 0.2.0: 5 of 5 | Fixed in 4cb5d8b (5 of 5); samples expire since b39261c |
| A slow receiver starved its sender's other bulk coflows | Simulator, `SlowHostTest`: 48.7 s; 0.2.0: 0.43 s | Fixed in 17002af (0.43 s) |
| P3: a Send repeated 8 ms after its daemon's restart, past the deadline, stamped normal for 212 ms | 512 daemons, seed 922 | Addressed in b39261c; not run again on real daemons |
| A busy log never recovers from a really full disk | Processes, tmpfs, 190 MB/s: releases never return. 0.2.0 at 60 and 120 MB, not at 200 or 400; now at 120, 200 and (with kills) 400, not at 300 | Fixed in bae7add and 8f2564c, [except on very small disks](full-disk.md); not run again in this check |
| P3 during an upgrade: for bytes that are pulled back, 0.2.0 stamps normal and the new daemon low | 307 ms, seed 905; the host's version is inferred | Open; no deadline depends on it |

#### Runs

| Run | Commit | Faults | Violations |
|---|---|---|---|
| Campaign 2,100,001 to 2,106,000; 2,110,001 to 2,113,000 | a2b0802; 17002af | 106,465; 53,899 | 0 |
| Simulator, crossed on 32 hosts, seeds 905 to 907 | 350e7fd, and 0.2.0 | 292 each | 0 |
| Mixed on 48 daemons, seed 901; fan-in on 64, seed 903 | eadb2f9 | 202 | 0 |
| Each start picks 0.2.0 or the new daemon: mixed on 48, seed 902; light on 32, seed 904 | eadb2f9 | 194 | 0 |
| The same, crossed on 32, seed 905 | 350e7fd | 96 | 1 of P3 (above) |
| 5 daemons at 190 MB/s: ext4, tmpfs, both versions on ext4; ramfs, seeds 911 to 914 | 030ffc2; a2b0802 | 98 | 0 |
| The same on 400 MB of tmpfs, seed 915 | a2b0802 | 24 | 273 of P4 and 1 of progress (above) |
| 16 replays on loopback addresses, seed 50 | 45832dc | 5 | 0 |
| Fan-in on 512 daemons, seed 921, peak CPU use 84% | a2b0802 | 71 | 3 of P3, 216 to 251 ms; not diagnosed |
| The same, seed 922, 66% | 350e7fd | 67 | 1 of P3 (above) |
| The same, seed 922, 93% | 0.2.0 | 67 | 2 of P3, 205 and 252 ms |

Three more runs of seeds 911 to 913 ended at their first disk fault, which needs shaping. In seed 905, three reads that the
harness excused failed the second checker's stricter rule: a busy receiver had not pulled its flows back 0.8 to 1.9 s after losing its
disk, when a sender died too. The simulator shows no such read with either version.

A cluster of 0.2.0 with complete flows of 0 B to 30 MB and an 800 MB shuffle in progress was killed and restarted as the new
version, at once and host by host; every byte matched. TSan reported nothing for the client, daemon, store, net, bench, C and
Python tests (the fork test needs `die_after_fork=0`), nor for 5,000 watches with 1,997 notices from standby threads and 386
clients destroyed in a callback.

### Changes since the first pass

| Change | Finding |
|---|---|
| Reclaiming on a full disk (`log_reclaim.cc`) | No loss of data found by reading. A segment's retirement, its live records and the drops that it needs share one frame. Only records of groups dropped in that frame are left behind, and a drop has no entry only if no other segment can hold its group. The durable sequence still stops at the first queued change, and a sealed segment is truncated only after its committed end and sync marker |
| A drop takes along only the earlier records of its own key | Every pair in the [table above](#order-across-groups-on-a-full-disk) shares a key |
| Unscheduled bytes are dropped while the log is far behind | They are not acknowledged, and are granted again |
| `Shard::RecordWait` | No weaker: only the I/O thread's wait is an excuse, and both checkers count only its part before the notice. The check is looser than the stated limit, under which both standby threads must stall too |
| The time of `client_stop` | No weaker: it precedes the first ignored reply, and a notice that was due by then is still checked |

### Simulator

| Run | Faults | Violations |
|---|---|---|
| Campaign 2,200,001 to 2,210,000 | 175,095 | 1 of P1 (seed 2205577); one priority at most 99 ms after a heal |
| `ConvergenceTest`: outages of 10 ms to 60 s | 10 | 0; one priority after 22 to 48 ms |
| Planted bugs, in the order of their table | | Caught in 5, 360, 9, 50, 10 and 354 scenarios; none without a bug |

The last planted bug had not applied to the source since 45832dc. It now has a new anchor and the same insertion.

**Seed 2205577 (known limit).** A coflow completes, and its lead is also its receiver. A sender loses power at
1.49 s, and with it its copy and the manifest. At 1.76 s its job sends other bytes for that flow, which the
recovering lead neither takes nor refuses for good. At 1.99 s the lead loses its disk for the second time, and a
read without a status then returns those bytes. Both copies were lost, and the rival preceded the lead's last
restart: this is the limit [Rival attempts without a manifest](../docs/guarantees.md#p1-complete-means-stored).
0.2.0 fails the same seed with the same violation.

### Separate machines

16 VMs with 4 vCPUs, and the schedules of [separate-machines.md](separate-machines.md#promise-runs). Single VMs
had up to 17% steal time.

| Run | On time | Bulk on time | Longest split | Excused late notices | Violations |
|---|---|---|---|---|---|
| Schedule A, seed 41, 110 s: power losses, empty disks, partitions, pauses, clock steps, loss | 7,093 of 11,876 | 13 of 13 | 138 ms; 4 ms after a heal | 5 | 0 |
| Schedule B, seed 42, 80 s: a machine is destroyed at 7 s and replaced at 51 s | 4,662 of 8,595 | 7 of 9 | 73 ms | 1 | 0 |

No read of a complete coflow failed. In schedule B, 186 complete coflows count as unread, all on the destroyed
machine and started before its history was lost.

**Power loss under a busy log.** On each VM, two daemons sent flows of 0.7 to 1 MB to a third at 75 to 136 MiB/s,
and half of them were released. After 9 s the VM lost power, and only the receiver was restarted. All 9,672
acknowledged, unreleased flows read back with the right SHA-1. The receivers alternated between the two ways of
writing: one had a segment open with `O_DIRECT` in 40% of the samples, and 8 of the 16 in the last one before
the power loss. These VMs keep unsynced direct writes and never tear a 4 KiB block, so the run does not test
those cases.
