# The promise check on real processes

A review of the checks by a model that wrote none of the code, and the faults that it found. Figures
are from processes on one virtual machine with 32 CPUs, usually saturated by other work, unless marked
as the simulator's.

## Checks that had been changed after a failure

| Change | Finding | Result |
|---|---|---|
| A late notice was excused by the replay thread's run-queue wait | It hid a product fault (see `at_risk`). The wait also counted when that thread held no lock, and was added to the callback thread's. | Removed |
| Drain timeout 60 s instead of 20 s | It bounds only liveness, and a documented read can take 10 s, three times. | Kept |
| The campaign resends failed flows of `finish_late` coflows | P4 allows a reported failure, and the coflow ends at `copy_retention`. | Kept |
| The campaign releases again after a lost disk | It hides coflows that return. Some can now be freed; for the rest no evidence exists. | Kept, with a strict test of the provable case |
| A sender records the demoted stamp when it learns of the demotion | Sound, because later frames read the same field. But nothing compared stamps with datagrams. | The campaign now checks the queue of each Offer and Data frame |
| The truncated-file test does not expect `kFlowFailed` | Right: another attempt may replace the flow. Three descriptions of `kFlowFailed` were wrong. | Corrected |

The checker had two holes. Any fault of any host of a coflow, at any later time, excused a complete
coflow that was never read. And no error was a violation, although the client library reports
conflicting terminal statuses as `internal`.

What it still does not check: the client library drops a repeated or backward update before the
checker sees it; `SIGKILL` keeps the page cache, so only the simulator tests syncs; a delay above 10 ms
of the monitor thread excuses every watcher; a sender's return to the normal priority is only counted.

Including both headers in one file showed two types named `LeadRecord`. A search found three more
pairs, and `coflow` linked two definitions of `FaultInjector::~FaultInjector`.

## `at_risk` after the deadline (P2)

The guard was 1% of the timeout plus twice a timer lateness that decayed with every punctual timer.
A larger guard makes the lead demote pending coflows earlier, which costs completions. Simulator, no
faults; coflows on time, and in parentheses those with `at_risk`:

| Guard | fan-in trace (2,372) | mixed trace (2,355) | `stragglers` (704) | `crossed` (614) |
|---|---|---|---|---|
| 1%, at least 0.5 ms | 2,196 (0) | 2,222 (3) | 680 (0) | 560 (1) |
| 4%, at least 2 ms | 2,192 (1) | 2,220 (5) | 679 (1) | 557 (2) |
| 4%, at least 3 ms (kept) | 2,192 (1) | 2,220 (5) | 679 (1) | 557 (2) |
| 6.25%, at least 4 ms | 2,183 (2) | 2,214 (10) | 678 (2) | 552 (6) |

The measured lateness now halves in 5 s. The lead follows only the fixed part: following a guard of a
quarter of the timeout would demote feasible coflows. So a busy machine raises `at_risk` often (3.3%
on 64 daemons without faults, at 77% CPU use).

That run still had two late notices, in which the replay thread and the callback thread fell silent
together. `Submit` wrote to the socket under the client's mutex, and the write wakes the daemon, which
can preempt the writer. The write is now outside the mutex. Late notices remain on a saturated
machine (below). The guess, not verified, is a descheduled holder of that mutex or of the allocator's.
[client-without-locks.md](client-without-locks.md) later confirmed and removed both.

## A refused attempt in place of the accepted one (P1)

It had been seen only beyond the fault model. Campaign seeds 101513 and 104405 showed it with one lost
disk. Two attempts of a flow within one host were both copied, the backup host kept the first to
arrive, and the origin accepted the other. Now the origin refuses the second attempt before copying it.

A rival from another host could still win while the copy was in progress; see
[rival-attempts.md](rival-attempts.md).

## Released coflows that return

| Option | Why not |
|---|---|
| Expire a recovered coflow | It drops acknowledged data that was never released. |
| The client library repeats its releases | A host that loses its disk has usually lost its jobs too. |
| Senders keep tombstones | A disk can be older than any retention. |

None of these was built. The kept design needs no state for each release. The receiver logs the boot
id that offered a flow. If that incarnation still runs, no longer has the flow, and did not drop it
for another reason (a 32 KiB Bloom filter), the flow was released or its coflow missed. It costs 8
bytes in each flow record. If no running host heard of the release, nothing can tell.

## A restart slowed uninvolved coflows for 10 minutes

Simulator, mixed trace, 22 faults. Of 1,795 coflows that touched no failed host, 1,651 were on time,
against 1,693 without faults. The replay's delayed releases and second watchers explain 9 of the 42.
The rest went on for seconds after any fault. The bulk coflow's delay looked like the cause, and was
not. After a restart of the busiest receiver its port overflowed, a full buffer passed small Pings
and dropped padded ones, and senders reduced their MTU 613 times. Rechecking a reduction brought 1,651
to 1,675 (1,684 without faults). On the fan-in trace it was 1,722 against 1,721 before that fix.

## Two priorities for over 200 ms (P3)

| Where | Cause | Fix |
|---|---|---|
| Simulator, fan-in trace, seed 301, 143 faults: 258 and 235 ms | A restarted lead has no list of senders, and their Offers were dropped at its port. | A sender that sees its lead restart orphans the coflow: 136 ms. |
| The same | The first guess: the Offers of all unreleased copies within 4 ms. | Spreading them cut the dropped share from 3.3% to 1.9%, but the split only to 255 ms. |
| Campaign seeds 100146, 100420, 102447, 104361: up to 310 ms | After a refused Open, a reading receiver asked for its list only after 300 ms. | It asks once Offers have come. |
| 512 daemons: 1,562 ms | A sender stamped normal 4 s after the deadline, and until its next poll. Inferred from the code: a delayed Grant. | It polls within 40 ms. Not reproduced in a test. |

## Soak

`lab/benchmarks/soak/soak.py`: 16 daemons, `light`, 20 minutes, 87,219 coflows, 330 faults, seed 71. The first
run had one notice 7 µs late. The second, after the two `at_risk` fixes, had no violation. In it the
largest daemon had 17.2 MiB resident in the first tenth and 18.2 MiB in the last, at most 15
descriptors, and at most 8.2 MiB on disk. Daemons older than 10 minutes had at most 16.7 MiB.

## Collapse of 512 daemons

Fan-in trace. The daemons need about 10 cores, and the busiest 0.55 of one. In three runs with
faults and one without, completions stopped, and did not resume while arrivals lasted: 51% to 80% of
the datagrams were dropped, and one run had 10 control datagrams for each flow. These runs had up to
447 breaches of P3 and 17 late notices, and no lost or wrong byte. One of the seeds did not collapse on
a quieter machine, and the simulator had 82% on time with another's faults. So a shortage of CPU
starts it. [overload.md](overload.md) has what sustained it, and the fix.

## The repeated check

At 91c0612. Every run is listed. The first campaign over seeds 100,001 to 110,000, at 4bfb61a, had the
six violations described above, so only the second range is fresh.

| Run | Faults | On time | Violations | Peak CPU use |
|---|---|---|---|---|
| Campaign 100,001 to 110,000 (simulator) | 176,475 | | 0 | |
| Campaign 110,001 to 120,000 (simulator) | 176,346 | | Seed 113566: the remaining case of a refused attempt, beyond the fault model | |
| `mixed`, 64 daemons, seed 401 | 220 | 83.4% | 0 | 79% |
| The same with `--faults external` | 0 | 91.9% | 2 late notices | 100% |
| Fan-in trace, 512 daemons, seed 402 | 21 | 0.5% | Collapse: 133 of P3, 7 late notices | 100% |
| Mixed trace, 512 daemons, seed 403 | 24 | 8.7% | Collapse: 370 of P3, 106 late notices | 91% |
| Fan-in trace, 512 daemons, seed 404 | 18 | 76.6% | 6 of P3, up to 325 ms | 100% |

No run on real processes violated P1 or P4. On 64 daemons, 1,848 of 1,946 uninvolved coflows were on
time with faults, and 1,731 without. That says little: other work disturbed the second run, and faults
relieve an overloaded port. An earlier pair, before the MTU fix, had 616 and 640 of 696.

## The check of 0.2.0

At aeb799f, on an otherwise idle machine: 512 daemons, `--fault-interval 250ms`. Every run is listed.
The runs without faults use `--faults external`. The second checker
([promise-check.md](promise-check.md#the-check-of-020)) agreed on each.

| Trace, seed | Faults | On time | Longest split | Violations | Peak CPU use | Uninvolved: on time with faults, without, of |
|---|---|---|---|---|---|---|
| Fan-in, 821 | 0 | 92.4% | 7 ms | 0 | 42% | |
| Fan-in, 821 | 69 | 74.9% | 120 ms | 0 | 53% | 817, 818, 881 |
| Fan-in, 823 | 65 | 82.0% | 41 ms | 0 | 45% | 1,061, 1,062, 1,141 |
| Mixed, 822 | 0 | 91.8% | 68 ms | 0 | 73% | |
| Mixed, 822 | 67 | 73.6% | 116 ms | 0 | 75% | 1,000, 1,021, 1,116 |
| Mixed, 824 | 63 | 77.5% | 129 ms | 0 | 77% | 986, 991, 1,081 |

Uninvolved coflows lost 0.1, 0.1, 1.9 and 0.5 points. In the third case 13 of those lost started in
the second in which a partition of the two busiest hosts healed.

The soak ran on a VM of its own with 4 vCPUs: 16 daemons, `light`, seed 801, 20 minutes, 89,289
coflows, 987 faults and no violation. The largest daemon had 23.7 MiB resident in the first tenth and
23.8 MiB in the last, at most 15 descriptors, and at most 7.0 MiB on disk.

Earlier runs, while other work shared the machine:

| Commit | Run | Faults | On time | Violations | Peak CPU use |
|---|---|---|---|---|---|
| 03ae171 | `mixed`, 64 daemons, seed 741 | 159 | 73.5% | 0 | 97% |
| 03ae171 | `mixed`, 32 daemons, some of 0.1.0, seed 742 | 168 | 75.0% | 2 of P2: 15 and 43 ms late | 100% |
| 03ae171 | `aggregator` at load 0.3, 32 daemons, seed 743 | 44 | 74.7% | 0 | 91% |
| 03ae171 | Soak of 10 minutes at idle priority, seed 701 | 513 | 86.5% | 3 of P3, up to 539 ms | |
| fcdcaa1 | `mixed`, 32 daemons, 17 of 0.1.0 at first, seed 744 | 161 | 73.0% | 1 of P2: 26 ms late | 73% |
| fcdcaa1 | `mixed`, 32 daemons, seeds 745 and 746 | 165, 170 | 78.4%, 79.3% | 0 | 72%, 56% |
| bc9cdc1 | Fan-in trace, 512 daemons, seed 771 | 59 | 66.2% | 0 | 96% |
| bc9cdc1 | Mixed trace, 512 daemons, seed 772 | 63 | 21.1% | 3 of P3, up to 246 ms | 97% |
| bc9cdc1 | The same without faults, with less other work | 0 | 89.4% | 0 | 75% |

### Late notices without a wait for the CPU (open)

In seed 744, one I/O thread of the client library delivered a bulk Read and was then silent for 65 ms,
with 4 ms of run-queue wait, while the other threads ran. That thread was not being traced. `perf` on
seeds 744 to 746 showed others sleeping for up to 8 ms on the process's `mmap_lock`: in `MapFile`, in
`malloc`'s `mprotect`, and in page faults of `recvmsg`. The 65 ms may be the same, or steal time.
Mapping large flows on the verifier's thread would remove only the first of the three.

### Repeated at eba7fea

The same commands with fresh seeds, after the last fix: 512 daemons and 273 faults. Every run is listed,
and none was repeated. The preparation and checking of the runs on separate machines shared this one.

| Trace, seed | Faults | On time | Longest split | Excused late notices | Violations | Peak CPU use |
|---|---|---|---|---|---|---|
| Fan-in, 831 | 65 | 80.7% | 59 ms | 0 | 0 | 57% |
| Fan-in, 833 | 66 | 82.0% | 61 ms | 0 | 0 | 75% |
| Mixed, 832 | 71 | 67.7% | 127 ms | 0 | 0 | 79% |
| Mixed, 834 | 71 | 66.5% | 125 ms | 3 | 0 | 79% |

The second checker agreed on each, and confirmed that both copies were lost in the 6 reads that failed
with `data_loss`. The one bulk coflow of the mixed trace was on time with seed 832, but not with 834.
The mixed runs had fewer coflows on time than those at aeb799f. The seeds hit other hosts, and there was
no run without faults, so the two commits cannot be compared from these figures.

The lower on-time share of `mixed` at eba7fea is not a regression. With one fault seed (832, a fault every
300 ms), alternating on 30 vCPUs while a build used the other two, aeb799f had 61.9%, 71.7% and 69.9%, and
eba7fea 66.0%, 69.8% and 69.6%. Two of aeb799f's runs had one late notice each (P2, 41 and 5 ms); the client
library is the same in both commits.

## The check of 0.3.0

At f2a17d8: 512 daemons, `--fault-interval 250ms`, 268 faults. Every run is listed in its order, and none was
repeated. The second checker ([promise-check.md](promise-check.md#the-check-of-030)) agreed on each. The machine
was not idle throughout: a parallel build overlapped at least the second run, and the checking of other
histories the fourth. Steal time was not recorded.

| Trace, seed | Faults | On time | Longest split | Excused late notices | Violations | Peak CPU use | Uninvolved: on time with faults, without, of |
|---|---|---|---|---|---|---|---|
| Fan-in, 931 | 69 | 48.4% | 170 ms | 1 | 0 | 100% | 569, 894, 973 |
| Mixed, 932 | 66 | 61.5% | 116 ms | 2 | 0 | 100% | 797, 697, 978 |
| Fan-in, 933 | 66 | 75.3% | 94 ms | 1 | 0 | 97% | 949, 1,025, 1,114 |
| Mixed, 934 | 67 | 65.7% | 103 ms | 2 | 0 | 81% | 789, 621, 950 |
| Fan-in, 931 | 0 | 92.2% | 9 ms | 0 | 0 | 61% | |
| Mixed, 932 | 0 | 70.9% | 188 ms | 5 | 0 | 85% | |

Two reads failed with `data_loss` (mixed, 932), and the second checker confirmed that both copies were lost. The
bulk coflow of the mixed trace was on time in all three runs.

`lab/benchmarks/resume/resume.py` resent 0% of a flow of 4 GiB + 1 after a crash of the sender, and 0.93% after one of the
receiver. Both files compared equal.

### Few coflows on time

These runs do not show that faults leave uninvolved coflows alone. On the fan-in trace those lost 33.4 and 6.8
points, against 0.1 in the check of 0.2.0. Both runs saturated the CPUs at times, and in seed 933, 75 of the 165
uninvolved misses started in the last second.

The mixed trace had 70.9% on time without faults, against 91.8% in the check of 0.2.0, and its uninvolved coflows
did better with faults than without. No other load is known for that run. Its misses came in bursts, in the seconds
in which the replay's own threads waited for a CPU, and the replay's sends lagged by 98 ms at the 99th percentile.
That fits a busy host, but does not exclude a regression.

So the two versions then alternated on a VM that ran nothing else, with only the harness's checker. It shows no
regression, and none of these runs had a violation. Steal time is in parentheses, in seconds.

| Run | Version | On time (%) | Of the uninvolved (%) | Longest split (ms) |
|---|---|---|---|---|
| Fan-in, 931, 69 faults | 0.2.0 | 76.7 (99), 74.7 (125), 82.0 (2) | 89.9, 90.2, 92.4 | 133 |
| | 0.3.0 | 80.3 (26), 79.1 (41), 80.0 (11) | 91.7, 91.2, 92.2 | 130 |
| Fan-in, no faults | 0.3.0 | 88.2 (134) | | 32 |
| Mixed, 932, no faults | 0.3.0 | 91.3 (0) | 92.3 | 77 |
| Mixed, 932, 66 faults | 0.3.0 | 74.2 (13) | 89.9 | 82 |

The fan-in's run without faults is spoiled by steal; in the one above, seed 931's uninvolved coflows had 91.9%. On
the mixed trace they lose 2.4 points, for the reason in [bulk-after-faults.md](bulk-after-faults.md).
