# The memory of open clients

In the [Java soak](java-binding.md#the-soak), `malloc`'s bytes in use grew from 71 to 91 MB in 10 minutes, and `close` freed the difference. A node runs for months, so the question was whether that growth ends.
It does. The cause is a few bounded caches, two of which take about 20 minutes of this load to fill. The product is unchanged.

## Method

`heaptrack` crashes in the JVM's compiled code. A small preloaded `malloc` does not, because glibc's `backtrace` stops at a frame without unwind tables.
It recorded the stack of each allocation of at least 8 KiB, and of smaller ones in proportion to their size, and wrote out the live ones whenever the soak measured.

All figures are from processes on one overloaded machine, one run each. The first table is of `Soak` with periods of 30 s: 1,060,000 complete gathers, 113,000 cancellations, 1,003 restarts of daemons and 31,000 closes.
It has the live MiB of the library, for three clients of daemons and one embedded node together.

| Minutes of load | 1 | 5 | 10 | 15 | 20 | 25 | 26 |
|---|---|---|---|---|---|---|---|
| `OutcomeHistory` | 5.6 | 8.9 | 10.2 | 10.7 | 11.0 | 11.1 | 11.1 |
| Spare nodes of `Inbox` | 1.1 | 4.1 | 5.9 | 6.6 | 6.9 | 7.2 | 7.2 |
| Buffers of `IoThreads` | 0 | 6.0 | 6.0 | 6.0 | 6.0 | 6.0 | 6.0 |
| Batches of `DatagramQueue` | 0 | 2.9 | 2.9 | 2.9 | 2.9 | 2.9 | 2.9 |
| Recent errors of the C API | 0.7 | 1.2 | 1.0 | 1.1 | 1.3 | 1.2 | 1.2 |
| Demoted keys of `MessageSender` | 0 | 0.1 | 0.3 | 0.6 | 0.6 | 0.6 | 0.6 |
| Everything else | 4.1 | 4.3 | 4.3 | 4.5 | 4.3 | 4.4 | 4.5 |
| **Total** | **11.5** | **27.6** | **30.6** | **32.5** | **33.1** | **33.4** | **33.6** |

Without the caches, 1,060,000 gathers added 0.4 MiB, which is as much as the retained replies vary. The whole process had 91.6 to 91.8 MiB in use at each of its last seven samples.

The soak restarts every daemon, which would hide a leak in `coflowd`. So another run left one daemon running for 12 minutes, linked with glibc's `malloc` for the profile, under 436,000 complete gathers and 418 restarts of its peers.
Its history reached 10.7 MiB, the other caches 7.3 MiB, and the rest without payloads stayed between 2.0 and 2.7 MiB.

## The bounds

| Cache | Why it grows | Bound |
|---|---|---|
| `OutcomeHistory` | Its 8,192 entries of 400 bytes fill within two minutes. An entry keeps the capacity of its `slow_flows`, which reaches 960 bytes only once a gather with eight absent shards has used that entry | 11 MiB, and up to 37 MiB more if all those shards have errors of 512 bytes |
| `Inbox` | A producer that finds the spare stack taken by another allocates a node, and the stack keeps up to 4,096 | 2.1 MiB for each client, and 1.9 MiB more for an embedded node |
| `IoThreads` | They start at the first saturation, and keep their buffers | 6 MiB with the default of four threads |
| `DatagramQueue` | It keeps the batches of its longest backlog | 128 batches and those of the reads in progress. At the measured 100 KiB each, 13 MiB |
| Recent errors | The process keeps the last 16,384 messages | 17 MiB if each has 1 KiB |
| Demoted keys | Two sets of 50,000 | 1.2 MiB |

Smaller caches were not tried. The first two exist so that the event loop neither allocates nor frees another thread's memory.

## The soaks' checks

The Java soak first limited the growth of the resident size to 64 MiB, and failed once with 69 MiB. That size counts the JVM's heap and code, and glibc's free memory: in a run without the profiler it moved between 168 and 328 MB under load.
Its replacement, of `malloc`'s bytes after `close`, was weaker: it missed growth that `close` frees, and mappings. An independent review confirmed that, and accepted these further checks:

| Soak | When | Limit | Full run | With an unbounded `OutcomeHistory` |
|---|---|---|---|---|
| Java | After each period, with the clients open | `malloc`'s bytes grow by less than 40 MiB | 18.8 MiB at most | Fails after 4 minutes, with 54 MiB |
| Java | The same | Fewer than 250 new mappings | 45 at most | |
| Java | After `close` | No more shared memory than after the first period | None | |
| Go | At the end, with an embedded node that has stayed open | `malloc`'s bytes grow by at most 46 MiB | 14.5 MiB | Fails with 236 MiB |

The 40 MiB are the bounds above for the soak's short error messages, less what the first period fills. They were set before the runs. Go adds the 6 MiB that it already allowed.
The review asked for the check of shared memory, which finds a few large mappings. The Java soak ran in full before and after that addition, and passed both times.

In 10 minutes these limits find a leak of about 50 bytes for each gather, and a longer run finds a smaller one. No check covers fragmentation.

## Wrong guesses

- The restarts of peers were the first suspect. Nothing grows with them.
- The profiled process had 800 MB resident, and the unprofiled one about 200 MB. The profiler frees a block of 24 MB, which probably raised glibc's dynamic threshold for trimming its arenas.
- One run never recovered from its first period. It had combined a library and a daemon from two commits of the unreleased version, between which the encoding of reply timings changed. That pair also fails without the profiler, and a matching pair does not.
