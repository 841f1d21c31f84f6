# A Dask shuffle over coflows

## Problem

The first design, [below](#the-first-design-040), sent one stored flow for each pair of partitions. It was 0.5 to 1.4 times as
fast as Dask's P2P shuffle on large queries, took 15.2 s against 5.1 s for 200 tiny partitions, and refused 1,001 by 1,001
partitions. It also gave wrong results where P2P gives right ones. The targets were 1.3 times P2P's speed on a 10 GB group-by,
merge and sort, never slower, with the gathers beside it 99% on time.

All figures are from processes on one machine, with Dask 2026.8 and `lab/benchmarks/interfaces/dask_queries.py`. "Small" runs
have 2 daemons, 4 workers and 25 partitions on 8 reserved CPUs of a busy VM, and vary by about 20%. The final figures are in
[the earlier figures](earlier-figures.md#dask).

## Wrong results

All had one cause: the shuffle rebuilt or overrode something that belongs to Dask or pandas.

| Symptom | Cause | Fix |
|---|---|---|
| A GeoDataFrame lost its active geometry | The split called `type(frame)(columns)` | An empty copy of the input travels as a template, and the output is built with its `_constructor` and `__finalize__`, as in pandas' own methods |
| Rows went to excluded workers | The receivers were all workers, and pinning a task erased its restrictions | The receivers are the barrier's `valid_workers`. A task's restrictions are restored when the run ends |
| `Bag.groupby` raised | Bags read the DataFrames' setting | A search for every reader of that setting found one more: the broadcast join, which was silently never chosen. Both are wrapped |

Each of these depends on private code of Dask, so the import now refuses any version but the tested one.

## Which flows

| Option | Flows | Verdict |
|---|---|---|
| A pair of partitions | Inputs x outputs | The first design. Each flow also cost a pickled DataFrame |
| A pair of hosts or workers | Workers squared | Not built. `Read` returns and verifies whole flows, so a worker could start nothing until all of its share had arrived, and sizes would be unknown when outputs are assigned |
| **A worker and a bucket of outputs** | Workers squared x 1 to 8 | Chosen. It is the previous option for small inputs, and a pipeline for large ones |

A split appends to one file for each bucket, and nothing is sent until the barrier. That gives up the overlap of the transfer
with the splits, which take 2.7 s of the 10 GB group-by. It gains three things. The barrier knows the exact size of every bucket,
so it can balance skewed keys. It names the one execution of each split that counts, so two computations cannot mix. And the files
outlive the coflows, so a bucket that a restarted daemon lost is sent again without computing anything. Sending in waves during the
splits was not built; it should win on a network that is slower than the splits.

Each bucket is its own coflow, led by its receiver. So the two ways in which a recomputable coflow is lost, a restart of the lead
and of the receiver, are one event, and the task that needs the bucket is the one that sees it.

A segment is a list of plain arrays instead of a DataFrame. Arrow strings are taken once for each segment, because the pickle of
an Arrow slice contains the whole array. With 2.5 GB the splits sum to 6.0 and 6.6 s, where P2P's sum to 17.0 and 15.9 s. With 200
tiny partitions, the new flows and segments together took the query from 3 times P2P's time to half of it; they were not timed apart.

## What limited the receivers

With all that, the small 2.5 GB group-by took 13.4 and 10.3 s against P2P's 13.7 and 13.9 s, and the receive tasks summed to 17 to
25 s. The guess was copies and checksums. That was wrong: reading and verifying 100 MB takes 0.03 s, and joining it 0.02 s. In a
profile, the cipher had 0.8% of the samples and the daemons 24%; the largest entry, 27%, was the kernel clearing fresh pages. The
tasks were waiting, for three reasons, each of which hid the next:

1. **Equal timeouts order the coflows by worker.** Each worker opens its coflows within a few milliseconds, so all buckets of
   the first worker preceded the first of the next. Four workers waited 1.0, 1.7, 1.9 and 3.1 s for their first. The deadlines are
   now spread by rank, and the first buckets complete after 0.46 to 0.88 s of a 3.7 s transfer (1.25 GB). By itself this gained
   nothing, 11.1 s against 8.7 s, because of the next cause.
2. **A worker starts an arbitrary task first.** When the barrier's result arrives, the first task to start was usually that of
   the lowest priority, whose bucket arrives last. Three of four workers waited 2.3 to 3.7 s with complete buckets unread. Such a
   task now raises `Reschedule` once. `secede` was rejected, because it needs a thread for each waiting output.
3. **The [bulk throttle](bulk-throttle.md).** Beside 100 gathers a second, the 1.25 GB took 3.7 s to move, and without them 1.5 s;
   the query took 6.5 and 4.7 s. The throttle halves the rate at each delay of a tenth of the gathers' timeout, and where
   workers and daemons share the CPUs such delays occur whatever the shuffle's rate is. With the default `timeout` of 600 s the
   deadline sets no useful floor.

The disk is no longer a limit: the 10 GB group-by took 14.5 and 13.1 s in tmpfs, and 9.5 to 13.2 s on a disk in a later series.

The fixes of the first two causes together took the small 1.25 GB group-by from 6.5 s, with only the first, to 3.6 to 3.9 s; P2P takes
6.0 to 7.9 s. For the third, a `timeout` of 4 s raises the throttle's floor and gains 12% on the 10 GB group-by and 2% on the sort, with
every gather still on time. It is not the default, because a shuffle cannot know how much of the link it may claim.

The sort gains least because Dask's own work is half of it: in one run, the quantiles, the choice of partitions and the sort of each
output summed to 87 s of task time, the splits to 53 s, and the receives, with their waits, to 62 s. The splits take strings in
random order, which makes them nearly twice as expensive as the group-by's.

## Strings

With the design above, the speedups were 1.55 for the group-by, 1.33 for the merge and 1.29 for the sort. Splitting one 100 MB partition of the sort
100 ways took 300 ms of CPU time on a busy machine: 243 ms for its two string columns, and 5 ms for each numeric one. Arrow's `take` of one string
column took 22 ms in sequential order and 95 to 149 ms in the split's, so the cost was cache misses, as it had been for numbers.

Neither Arrow nor NumPy scatters values of varying size. So NumPy now computes the offsets and the validity, and a loop in the extension module
copies the bytes. The split takes 139 ms. Two takes, of which the first stays within blocks that fit the cache, would need no native code; by the
sequential figure they would cost at least 44 ms a column, and they were not built.

On the idle VM the sort's splits now sum to 30 s instead of 53 s, and its receives to 38 s instead of 62 s. The first gain is this change's. The second
came with the [throttle's](bulk-throttle.md) new trigger, and the two were not timed apart.

## The first design (0.4.0)

It used stored coflows. Its target was 1.5 times P2P's speed on the group-by, which it missed.

### Fitting into Dask

- Dask has no registry of shuffle methods. A function of our own would cover only explicit shuffles, so
  `coflow.dask` wraps `Shuffle._lower`, through which merges, sorts and group-bys all pass.
- A task graph cannot say which host reads an output, and it has no hook for cleanup. A scheduler plugin does
  both. The first task adds it, so a user registers nothing.
- Dask recomputes a lost input, and its rows may differ the second time. A coflow accepts one attempt of each
  flow, so it could complete with flows of both computations, and lose or repeat rows. Therefore an output is
  read only after every `Send` of its coflow has succeeded, which means that exactly those bytes were accepted,
  and the loss of a worker restarts the shuffle with new coflows. A daemon restart needs no code in Dask.

### CPU time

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

### One coflow or eight

With one coflow, the send tasks ended after 1.3 s and the workers then idled for 2 to 4 s. The outputs now form
up to 8 coflows. The one with the largest output goes first, and outputs are balanced over the hosts by the
sizes in the first input. The transport is slower that way when nothing else runs (1.2 against 1.8 GB/s in a
bare all-to-all), and no slower beside gathers (0.73 to 1.03 against 0.60 to 0.83). With 10 GB in tmpfs, outputs
were processed from 5.6 s on and the query ended 2.6 s after the last coflow; the same work takes at least 6 s
after a single barrier. On a disk the eight ended within 3 s of each other, so they gained little. Ordering and
balancing were not timed apart.

### Result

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

## Graphs that are optimized separately

Two calls of `to_delayed` on one frame give the same keys, and so one shuffle. If the frames differ, as by a selection of
columns, Dask fuses the input into each graph under other keys, and computes it twice. With a random key, a query of half of
each graph's partitions then lacked a quarter of 6,000 rows with P2P and with `"tasks"`. So did one of two complementary
filters without any shuffle. The two computations precede the shuffle, and nothing in the graphs shows that they were one, so
the connector treats them as separate queries.
