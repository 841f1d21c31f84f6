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

## What remains

- `million-flows`: a sender handles a fixed number of datagrams in an iteration, but each holds dozens of
  receipts or releases, at a B-tree lookup apiece. Those iterations take 50 to over 100 ms. Bounding the receive
  batch by time would not shorten the socket's queue; the receiver must pace them.
- `small-coflow-user`: most of the light user's stored queries do not miss at their lead, but the job has
  their bytes too late. That was not diagnosed.
- 200,000 unreleased coflows that have just finished take 960 MB at a host that is their lead and receiver.
