# A Dask shuffle over stored coflows

## Problem

Shuffles had only been run by our own benchmarks and one example. The goal was a real engine: Dask DataFrame
results equal to Dask's own, also across a daemon restart, and a 10 GB group-by with skewed keys 1.5 times as
fast as with Dask's P2P shuffle. **The speed target is missed**; the last section says by how much and why.

All figures are from processes on one machine, with Dask 2026.8 and
`lab/benchmarks/interfaces/dask_queries.py`.

## Fitting into Dask

- Dask has no registry of shuffle methods. A function of our own would cover only explicit shuffles, so
  `coflow.dask` wraps `Shuffle._lower`, through which merges, sorts and group-bys all pass.
- A task graph cannot say which host reads an output, and it has no hook for cleanup. A scheduler plugin does
  both. The first task adds it, so a user registers nothing.
- Dask recomputes a lost input, and its rows may differ the second time. A coflow accepts one attempt of each
  flow, so it could complete with flows of both computations, and lose or repeat rows. Therefore an output is
  read only after every `Send` of its coflow has succeeded, which means that exactly those bytes were accepted,
  and the loss of a worker restarts the shuffle with new coflows. A daemon restart needs no code in Dask.

## CPU time

Milliseconds for one partition of 100 MB, with 8 numeric columns, split 100 ways, on a busy machine:

| Step | Option | Time |
|---|---|---|
| Split | `DataFrame.take` for each output | 340 |
| | Sorting blocks of 16,384 or 65,536 rows first, to stay in the cache | 265 to 295 |
| | One `take`, then slices | 200 |
| | **One scatter for each column**, then slices | 100 |
| Read back | Pickles with their arrays inside | 130 |
| | **Pickles with out-of-band arrays** | 14 |

Pickle was chosen over Arrow without a measurement, because it keeps every pandas dtype. With 3 GB, the two
changes together cut the send tasks from 19 to 13 s in all, where P2P's take 22 to 29 s.

Sending from memory and sending ranges of one unlinked file took the same time within the noise: 5.2 and 7.3 s
against 4.9 and 7.7 s. The file was kept, because a sender holds every flow until its release, and a shuffle
may exceed memory.

## One coflow or eight

With one coflow, the send tasks ended after 1.3 s and the workers then idled for 2 to 4 s. The outputs now form
up to 8 coflows. The one with the largest output goes first, and outputs are balanced over the hosts by the
sizes in the first input. The transport is slower that way when nothing else runs (1.2 against 1.8 GB/s in a
bare all-to-all), and no slower beside gathers (0.73 to 1.03 against 0.60 to 0.83). With 10 GB in tmpfs, outputs
were processed from 5.6 s on and the query ended 2.6 s after the last coflow; the same work takes at least 6 s
after a single barrier. On a disk the eight ended within 3 s of each other, so they gained little. Ordering and
balancing were not timed apart.

## Result

10 GB in 100 partitions, 8 daemons and 16 workers on a quiet 32-vCPU AMD EPYC VM, beside 100 gathers a second.
The first P2P run of a series is slower, because the workers' memory is fresh.

| Version | Data directories | P2P, s | coflow, s | Gathers on time during coflow |
|---|---|---|---|---|
| 65220df | One shared disk | 21.1, 16.1 | 35.5; the benchmark's time limit cut off a second run | 3,545 of 3,546 |
| 65220df | tmpfs | 15.0 | 19.4 | all |

The wrong guess was that Dask's serialization limits P2P, and that the bytes would be nearly free. The send
tasks do end at 3.7 s, against 8 to 9 s. But the bytes then take longer:

- **The disk.** A stored coflow syncs all 11.25 GB, the index included, and P2P syncs nothing. Here all eight
  hosts share one disk. Most flows are just under 1 MiB, so they go through the log, which wrote 1.8 to 2.0
  times their size; larger flows wrote 1.1 times.
- **Bulk yields to gathers.** A shuffle that is far ahead of its deadline keeps the queues under 1 ms on hosts
  that also carry queries. That cut a bare all-to-all from 1.8 to 0.75 GB/s. That delay included time in the
  daemons' own sockets, which congestion control has since learned to ignore; the 10 GB run was not repeated.

The group-by itself takes 55 s of task time, or 3.5 s on 16 workers, and reading takes 2.6 s more. With the
sends that is 9.8 s even if the transfer is free, and the target is 10 s. Reaching it needs a disk for each
host and a cheaper read. Compression was not tried, because these values are random.
