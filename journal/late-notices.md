# Late `at_risk` notices

## Problem

P2 was still violated a few times in each check: by 0.86 to 5 ms on VMs with steal time, and by 5 to
65 ms on a saturated machine ([promise-check.md](promise-check.md#the-check-of-020)). One thread with
one timer raised every notice. [client-without-locks.md](client-without-locks.md) had rejected a second
thread because "callbacks must not overlap, so it would wait for the first". That was wrong: it must
wait only for a callback, and the I/O thread spends little of its time in one.

All figures are from processes on one VM with 32 vCPUs, at a load average of 10 to 90 from other work.
**Nothing here was measured on separate machines, and the stalls of the reproduction are emulated.**

## Reproduction

`late_notices_bench` gives 20 event loops two CPUs, and pauses their daemon, so that every watch needs
`at_risk`. Timeouts are 20 to 100 ms. A `SCHED_FIFO` thread takes a CPU about every 200 ms, and each I/O
thread is bound to one CPU. Unlike a hypervisor, the spinner does not block interrupts.

| Scenario | Options |
|---|---|
| One CPU stalls for 5 to 30 ms | `--stall one` |
| Both do, independently | `--stall each` |
| Both stall together for 2 to 10 ms | `--stall together --stall-ms 2 10` |
| Saturation, 64 MiB Reads and a thread that maps memory | `--clients 1 --rate 100 --large-reads --busy-threads 6` |

Late notices with seeds 1, 2 and 3, of 1,600 watches each (800 in the last column). The variants ran at
the same time, on different CPUs, with the same stalls. The steal time came from a mock `/proc/stat`.

| Variant | One | Each | Together | Large Reads |
|---|---|---|---|---|
| The I/O thread alone | 44, 32, 29 | 69, 60, 55 | 22, 15, 16 | 37, 49, 24 |
| 1. Two standby threads | 2, 0, 0 | 0, 2, 8 | 21, 8, 15 | 1, 0, 3 |
| 1 and 2. A short time slice | 0, 0, 1 | 0, 1, 8 | 20, 10, 12 | 1, 1, 0 |
| 1, 2 and 3. A guard from stalls of both | 0, 0, 0 | 0, 1, 8 | 18, 8, 13 | 0, 2, 1 |
| 1 to 4. A guard from steal time | 0, 0, 0 | 0, 1, 4 | 0, 0, 0 | 1, 0, 1 |

In the last column, 8 of the 11 late notices with standbys belong to a call of `OpenAsync` that itself
returned after the deadline. `perf` showed the submitting thread waiting for `mmap_lock` in `brk`.
Those left under "each" fit overlapping stalls longer than the guard.

## The changes

**1. Standbys.** A timer fires on the CPU that set it, so each standby has its own timer and half of
the CPUs. One standby is not enough, because it can share the stalled CPU: with the guard fixed at its
minimum and 8 spinning threads, none, one and two standbys left 245, 45 and 4 of 6,000 notices late. The
submitter starts their timers itself. They share only a mutex around callbacks with the I/O thread, and
never wait for it; its holder delivers what became due. So they also cover an I/O thread that is blocked
in `mmap`, `munmap`, `mprotect` or a page fault, all of which `perf` showed. The standbys never blocked
in those.

The cost is a change of the threading contract: a late `at_risk` can arrive on another thread. A
callback there that destroys its client needs the I/O thread, so it releases the mutex meanwhile, and
the callbacks of other clients are deferred.

**2. Time slice.** `sched_setattr` with 100 µs lets a standby preempt at its wake-up. With 24 spinning
threads and the minimum guard, 78 of 36,000 notices were late without it and 9 with it.

**3. Stalls of both standbys** widen the guard up to half of the timeout, with a half-life of 30 s. It
does nearly nothing in 8 s, because an estimator learns of a stall only when a timer expires in it, and
that timer is often the notice. In one run of 30 s it cut 48 late notices to 17. The first version took
any late standby for a joint stall, although the other might have had no timer; now both must be overdue.

**4. Steal time** is known before the first timer: `/proc/stat` is read when the loop starts, and at
most once a second while a standby wakes anyway. A share of 2.4% gives the full 12 ms, chosen to exceed
the stalls of 3 to 10 ms that the checker cannot see; the scale is a guess, not a fit. It first decayed
in 30 s, as in 3. One run then had 5.8% `at_risk`, where the minimum guard would have given 2.3%. It now
decays in 5 s.

## Costs

| Three alternating runs | Before | After |
|---|---|---|
| Replay and client CPU per coflow of one flow, 200 a second (µs) | 854, 751, 903 | 804, 745, 988 |
| The same per flow, fan-in trace, 512 daemons (µs) | 68, 69, 66 | 69, 64, 72 |
| `at_risk` there, of 2,372, and the machine's CPU use | 74 (64%), 32 (57%), 22 (43%) | 208 (69%), 24 (36%), 137 (62%) |

Those runs had the steal term with its first half-life. The on-time share followed the other work, from
80% to 93%. No run met the target of 0.5% for `at_risk`, before or after, and a quiet machine was not
available. From the history of the best run before the change, a fixed guard of 5, 10 or 20 ms (at most
half of the timeout) would turn its 0.9% into 1.1%, 2.5% or 6.2%. A client that waits for a distant
deadline had no wake-up in 4 s.

## Two more causes

The mixed trace on 512 daemons with a fault every 250 ms collapsed beside the other work (0.3% to 32% on
time, with either client), which made it a hard test. Before the change, 3 of 3 runs had P2 violations.
With standbys, 3 of 9 still had. One history was overwritten; the others showed:

| Finding | Cause | Fix |
|---|---|---|
| A watcher on another host was told 8 ms late, although its I/O thread ran | The daemon read the clock once for a batch of datagrams. A lead that was descheduled meanwhile answered a later Report with too much `time_left`, so the watcher's deadline was late. | The clock is read for each datagram. `PausedLeadTest` failed 8 of 8 times before, by 5 to 13 ms, and passed 8 of 8 after. |
| Two watchers heard nothing until `client_stop` | A bug in the harness. An overloaded shard ran the stop 780 ms after it was queued, and discarded every reply behind it. | The stop is recorded at the time at which it was queued. |
| **Open:** a coflow was opened with 3.9 ms left, and told 11.8 ms late | The replay thread issued nothing for 15 ms after the `open` event, while the I/O thread ran. So it was probably descheduled before the library had the request. | None. The history takes the time before the call, and an overloaded replay opens coflows with almost no time left. |

Of the two runs after both fixes, one had that last case, and the other no P2 violation. Two runs of the
fan-in trace followed, when the machine itself had steal time. With faults (25 s of steal) there was no
violation. Without faults (77 s) there was none either, one excused late notice, and 12.9% `at_risk`,
where the minimum guard would have given 6.9%.

The checker is unchanged. Its excuse is still the I/O thread's run-queue wait alone. When a standby
delivers late, the replay asks the I/O thread to read that counter, because the kernel adds a wait only
when it ends.

## Gathers of embedded nodes

Beside 24 busy loops on 6 CPUs, 2 of 2,171 gathers of embedded nodes got no notice before their deadline, and
none of 7,137 through `coflowd`. `gather_notices_bench` has one silent shard in each gather, so each needs a notice.
With gathers that a separate thread starts, none of 12,000 embedded ones was late, beside 4 busy threads for each CPU
or the machine's other work. The embedded replay starts its gathers in callbacks, and that reproduced it:

    taskset -c 4-5 gather_notices_bench --in-callbacks --busy-threads 8 --hosts 24 --rate 300 --callback-us 10

The runs alternated, on two CPUs that other work also used.

| Attempt | Late, without | Late, with |
|---|---|---|
| Wake the standbys and blocked callers only after the callback, since they could preempt it | 17 of 24,000 | 19 |
| On top of that, widen the guard by the delay with which notices were delivered | 19 of 18,000 | 20 |

The first three seeds of the first attempt gave 5 against 0, which looked like a confirmation. The next five
reversed it. Both attempts are in `lab/experiments/notices-behind-callbacks.patch`.

The benchmark then recorded what each client was doing at the deadline. In 15 of 16 late notices of embedded
nodes, and in 9 of 11 through `coflowd`, the I/O thread had lost its CPU inside one of the job's own callbacks.
Callbacks never overlap, so the standbys ran and could do nothing. The cause is therefore the
share of time that a job spends in callbacks, and not the embedding. Only a notice that may overlap other callbacks
would end it. That changes the threading contract, so it would have to be a separate, thread-safe callback.

## Concurrent notices

`Client::AllowConcurrentNotices` lets a standby deliver `at_risk` under a mutex of that watcher alone. The replies of
a gather run outside this mutex, so a notice waits only for its own `on_update`. It is a declaration about the existing
callback and not a second callback, because a second one would need an order against the first: a standby could
report demoted while the I/O thread reports admitted. It cannot be the default, since programs for 0.4.0 share
data between callbacks without locks. Python, the bridge and the replay have thread-safe callbacks and always allow it.
The blocking calls return only final results, so they have no notice to deliver.

The runs alternated, with 24 hosts and 24 busy threads on 6 reserved CPUs of one machine:

    taskset -c 0-5 gather_notices_bench --in-callbacks --busy-threads 24 --hosts 24 --callback-us 10 --rate 1500 --duration-s 9

| Late notices with three seeds | Serialized | With `--concurrent` |
|---|---|---|
| Embedded, 900 a second, of 7,200 each | 4, 2, 4 | 0, 0, 0 |
| Embedded, 1,500 a second, of 13,500 each | 11, 12, 22 | 0, 0, 0 |
| Through `coflowd`, 1,500 a second, of 13,500 each | 5, 3, 0 | 0, 0, 0 |

The least margin with concurrent notices was 0.8 ms. The first and last serialized rows are from the commit before the
change, and the middle one from the changed library without the call.

**Lending the CPU gained nothing.** It would have helped unchanged programs. A standby that found the callback mutex
taken moved its holder to its own CPU with `sched_setaffinity`, and yielded. Beside the middle row's 11, 12 and 22, that
left 6, 19 and 17 late, and 16, 10 and 29 if the holder also got a time slice of 100 µs. The probable reason is that EEVDF
keeps a thread's lag across a migration, so a thread that has used its share is no more eligible on the other CPU. The patch is
`lab/experiments/lend-cpu-to-callback.patch`.

**The notices that were not behind a job's callback** (3 of 27 above) have the same cause. The guess was that both
standbys had stalled. A temporary trace of three more serialized runs recorded, for each standby notice that was
delivered after its deadline, when a standby first saw it and what held the callback mutex. In all 64 a standby had run on
time, and the I/O thread held the mutex: 43 times in a gather's replies or updates, 2 in `RunAt`, 6 in the library's own
handling of a service's calls, and 13 while it destroyed a finished handler. The benchmark timed only the job's callbacks, so
it could not see the last two kinds. Why the destruction stalls so often was not traced; `free` may wait for an arena's lock.

## Only the job's code excludes a notice

The I/O thread held the callback mutex around each whole handler: the dispatch of a service's calls, the destruction of a finished
request, and the wake-up of a blocked caller. It now holds it only while it runs or destroys a function of the job.

A notice that destroys its client was the difficulty. It releases the mutex and waits for the I/O thread, which used to check for
that before each handler. That thread can now be inside another client's handler already, and a handler cannot be postponed half way.
So it closes the destroyed client at the point where it wants the mutex, and then waits for the notice to return.

The runs alternated on 6 reserved CPUs of one machine, with 24 embedded hosts, 1,500 gathers a second and the default settings.

| Late notices of 13,500, with seeds 1 to 3 | Before | After |
|---|---|---|
| Empty reply callbacks, gathers started by another thread, 48 busy threads | 0, 0, 0 | 0, 0, 0 |
| Gathers started in callbacks, 24 busy threads | 1, 1, 2 | 0, 3, 0 |
| The same with 48 busy threads | 1, 22, 13 | 1, 4, 1 |
| 24 busy threads, and 640 µs of reply callbacks in each gather | 6, 6, 14 | 9, 9, 14 |

In the second and third rows, 37 late notices were not behind a callback of the job before the change, and 2 after it. Five more runs of
the third row had 15 late notices, of which 13 were behind the callback that started a gather. Waking the standbys only after
that callback was tried a second time, and gave 31. The last row does not change, because there the thread stops in the job's code.

**That remainder cannot be removed by default.** A thread that has lost its CPU in one callback is still in that callback. A
notice then either overlaps it or is late, and 0.4.0 promised that callbacks never overlap. Making overlap the default was rejected.
The usual reaction to `at_risk` reads the partial results that `on_reply` is writing, so an unchanged program would get a data race on
exactly the overloaded machine. The obvious upgrade step, a mutex, makes the notice late again. So `AllowConcurrentNotices` stays, as
the job's statement that its callback is safe to overlap.

## The recorder, on 250 machines

Embedded runs reported `P2/backward`, "an update follows the last one". The product was right. The replay recorded a gather after
`GatherAsync` had returned, to bound its deadline, and a standby could deliver the notice before that. The checker found no watcher,
reported the update, and dropped it, so that the gather also seemed to have no notice.

Twelve embedded hosts beside 12 busy loops on 3 CPUs reproduced both reports for one of 2,121 gathers; its history has the update
before the gather. The second of the two threads now records the notice, with its original time. Four more such runs, of 8,576
gathers, had no violation, and `EarlyNoticeTest` fixes the order.

Three late notices of those machines were kept with their text. One belongs to a gather that also had the false `P2/backward`. The other two
were in the first 0.3 s of a run, and their histories were not kept. One was 18.7 ms late in a stall of 17.3 ms. The other was
2 ms late; the stall monitor ignores stalls under 10 ms. Neither is explained, and the exemption is unchanged.

## A late watch on another host

Until the lead answers, the library knows only the timeout, and waited a quarter of it. A watch that began later than that before the
deadline was told late if the lead was unreachable. The node has a reading of the lead's clock from its last round trip, and the
spec has the deadline on that clock. So the node now raises `at_risk` one guard before the converted time, unless the lead has answered.

The conversion assumes equal clock rates. A sound one loses 18% of the time since the reading, so after a few seconds every
short coflow would be at risk from its start. Without any reading, a watch cannot tell whether a whole timeout or a
microsecond is left, and only an immediate `at_risk` is never late. Both would make the notice meaningless, so the
checker keeps its exemption, and the guarantee names the condition.

## Not built

| Option | Why not |
|---|---|
| A standby takes over the whole loop | Possible only while the I/O thread sleeps, not while it is blocked in a system call. |
| A standby moves the I/O thread to its own CPU, which keeps one callback thread | The kernel cannot move a thread that is running on, or being woken by, the stalled CPU. Not tried. |
| `mmap` and large allocations on another thread | Standbys cover every such wait, also those not yet found. |
| A conservative first guard | It raises `at_risk` on quiet machines too; see the costs. |
| Standbys that sample every 10 ms | 200 wake-ups a second for each loop. |
| Record stalls of every CPU as an excuse | It needs a polling thread on each CPU. |
