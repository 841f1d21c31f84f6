# The benchmark harness

## Problem

`sim` and `bench` must judge a run by the same rules, from what clients saw, at up to 45 million
flows on 250 machines, with 64 MiB of records in all.

## One replay for the simulator, for threads and for machines

`Replay` is sans-IO and runs a set of local hosts. The simulator uses one for all hosts; `bench` uses
one per thread, and passes specs between them through queues, or between machines over UDP. So the
single-machine benchmark exercises the same path as the distributed one. No other design was built.

Specs travel over UDP with a fixed 20 ms retransmission, not TCP, because TCP's backoff after a
partition would be charged to coflow as misses. This was a design argument, not a measurement.

The first plan took run time 0 from each machine's wall clock. A skewed clock would then have
produced false violations (a flow "sent after the deadline"), so machines now ask the first machine
for its run time and keep the sample with the least round trip. On loopback with 32 processes and
saturated CPUs the error bound was 0.08 ms.

## A summary instead of a history

The checker needs per-flow state only while a request is open. `Ledger` folds events into one record
per coflow, and records merge. With one byte per machine and coflow, 250 machines and 180,000 coflows
would take 45 MB before any detail, so a machine that only sent to a coflow writes 2 bits.
Measured (32 processes on one machine, 128 daemons, 797 coflows, 86,292 flows): 53,008 bytes in all,
headers included. The full size has not been run; the estimate is 30 MB.

## Payloads

A flow is a window of one 4 MiB random pattern with a prime period, so `Send` borrows it and
verification is a `memcmp`. Two flows have the same phase with probability 2^-22. Reading a trace of
8.8 million rows with libcsv took 3.4 s on a saturated machine (2.0 s of user time).

A check with 43 variants of one trace found a silent misread: `#` started a comment, so a row whose
first cell was a spreadsheet error vanished. A comment now needs `# `. `1e+05` was refused and is
now accepted.

## Was the watcher running?

P2 binds only a running watcher, and on a busy machine threads wait for a CPU. Excusing every late
notice would hide a missing timer, so a notice is excused only by measured time. Processes on one
machine, with its CPUs saturated by other work throughout:

| Evidence | Result |
|---|---|
| The callback thread's run-queue wait (`schedstat`), and stalls of the whole process above 10 ms | 2 unexcused late notices in 707 coflows. Also a bug: several callbacks reported the same wait, and the sum counted it several times |
| The union of those intervals, and the wait of the replay thread, which can hold the client's lock | 2 unexcused in 9 runs of about 550 to 1,000 coflows each |

The remaining two are in `fault-bench.md`. They stay violations: the checker has no evidence that
the watcher was not running.

## Reads after faults

The first version repeated a failed read up to four times. The daemon waits 10 s for lost copies
before it answers `data_loss`, so the repetitions outlasted the 20 s drain timeout and were reported
as requests that never ended. Now `data_loss` is final, which is stricter: the checker judges the
first such answer. Other inconclusive reads get three attempts, and the drain timeout is 60 s.

## Sessions and the kernel's scheduler

With `sched_autogroup_enabled`, `setsid` gives each daemon as much CPU weight as the whole replay
process. Processes on one machine with 32 CPUs. First with CPUs to spare (36% to 82% busy): the
built-in `fanin`, 160 daemons, 3 s, three alternating runs.

| Daemons in | On time (%) | p99 send lag (ms) |
|---|---|---|
| their own sessions | 91.5, 92.2, 92.9 | 7.7, 4.3, 1.4 |
| the replay's session (kept) | 93.1, 92.7, 93.1 | 2.0, 1.6, 0.9 |

Then with other work saturating the CPUs: the fan-in trace, 512 daemons, at different commits and
under different competing load.

| Daemons in | On time (%) | Median send lag (ms) |
|---|---|---|
| their own sessions | 53.0, 1.7, 51.7 | 22, not recorded, 18 |
| the replay's session | 0.1, 7.1 | 1,979, 185 |

In one session the whole benchmark competes with other work as one group, so it does worse on a
saturated machine. Such a run measures nothing in either case, so the variant with the lower lag on
an unsaturated machine was kept. 512 daemons have not been run on a quiet machine.
