# What one job can do to the others

`lab/benchmarks/stalls` runs queries beside one source of interference. All figures are single runs of
development builds, as processes on one 32-core VM at a load average of 20 to 75, so only large differences
mean anything. The shedder and the core changed between some of the runs.
[reads-off-the-loop.md](reads-off-the-loop.md) covers files and the log.

A flat profile does not show a stall. Grouping consecutive `perf` samples of the loop's thread by their
stack does.

| Found | Change | Measured |
|---|---|---|
| A sender that spills small copies commits about 14,000 records in one sync, and indexed them in one iteration: 17% of its samples | The index is updated 256 records at a time | With the next row: the iteration p99.9 of `million-flows` fell from 10 to 2 ms in one pair of runs. Not timed apart |
| Clearing new huge pages took 10 to 19% of the samples. One hash table for 1,000,000 flows took 108 ms | Another thread populates large blocks, and one spare block of 16 MiB | In a later profile it was no longer among the long stalls |
| One read of 64 KiB holds over 1,000 `Open`s, and the datagrams that they cause share one socket with every other user's | `ReadPacer`: 32 requests a read, and a flooding client is read one time in 16 while datagrams wait over 1 ms | Gathers on time: 1% to 98% beside `open-flood`, and 4% to 85% beside `small-coflow-user` |

## What failed

- A limit of 64 requests a read, without the skipping, moved the gathers beside `small-coflow-user` only from
  9% to 25%. The loop just ran more iterations, and the queue formed in the UDP socket all the same.
- The spare heap block first started at a heap of 16 MiB. A run on separate machines then had a slow first
  4 s, and the block was suspected, though not isolated. It now starts at 96 MiB.
- Load shedding at first made several cases worse: it refused the queries, which used a twentieth of a core,
  for the CPU time of bulk work. `disconnects` fell to 44% before the shedder was corrected.
- The log's check for an overwritten segment remembered only frames that carried their own sync. After a sync
  without a frame it kept checking a segment that was later recycled, and refused all writes. The fault
  campaign found that in 1 of 17,000 seeds.
- `doctor` hung, unkillably, on a frozen file system. A thread would not help, because the process could
  not exit, so a child process now measures the sync latency.

## Bounding the intake by time

In `lab/benchmarks/overload`, 0.2% to 14% of the iterations took over 2 ms, but on a starved CPU that includes the wait for it. The
loop now also records its thread's CPU time, with one system call for each 200 us of work. That showed two different problems:
most slow iterations were preempted, and the rest read up to 256 datagrams, each of which could start 25 calls.

The link and the clients now get 350 us each. A system call's batch cannot be interrupted, so its size halves when it takes over 300 us,
and otherwise grows by one. These are single runs on a busy VM, at 2 to 10 times the capacity, before the controller was rewritten:

| Iterations with over 2 ms of CPU time, % | 256 datagrams | 350 us |
|---|---|---|
| `shared-cpu` | 0.6 to 1.3 | 0.1 to 0.2 |
| `every-cpu`, stored, while collapsed | 6.7 | 0.2 to 1.8 |
| `receiver-cpu`, gathers | 0.1 | 0.05 to 0.3 |

Timing the phases of the remaining slow iterations found two kinds. `Poll` takes 1 to 5 ms at the start of a surge, with several hundred
running gathers. And a single read takes 7 to 10 ms, a few times in a process's life. I suspect the first touch of new pages, which this VM's
host has to map, but did not confirm it.

The simulator keeps its batches of 512 datagrams. With 350 us there, which is 3 datagrams at 120 us each, `crossed` sent nearly three times as
many datagrams and completed nothing, because frames no longer shared datagrams. A real slice holds 30 to 200.

## What remains

- `million-flows`: a sender handles a fixed number of datagrams in an iteration, but each holds dozens of
  receipts or releases, at a B-tree lookup apiece. Those iterations take 50 to over 100 ms. Bounding the receive
  batch by time would not shorten the socket's queue; the receiver must pace them.
- `small-coflow-user`: most of the light user's stored queries do not miss at their lead, but the job has
  their bytes too late. That was not diagnosed.
- 200,000 unreleased coflows that have just finished take 960 MB at a host that is their lead and receiver.
