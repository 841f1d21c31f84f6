# Keeping files off the event loop

All figures are from processes on one shared 32-core VM, unless stated.

## Problem

The event loop called `pread` for each datagram of a file source, `fstat` when a descriptor arrived and
`close` at the release, and it wrote log lines itself. Each can block without limit. With the reads on
the loop, `lab/benchmarks/stalls` had 75% of its queries on time beside a source on a 20 MB/s FUSE
mount, and 20% beside a stalled one. With them off the loop it has 100% in both.

## Reads

| Option | Result |
|---|---|
| `Payload::IsReady`, with the buffer inside the payload | Not built: a sender holds a payload until the release, long after its buffer should be freed, and a copy and a transfer would fight over one buffer |
| `preadv2` with `RWF_NOWAIT` on the loop, and a thread after a miss | Rejected at first as a second path that can still start read-ahead on the loop; added later, see below |
| io_uring | Not built: containers often forbid it |
| A `PayloadReader` for each transfer, whose chunks the driver loads | Built |

A chunk is as large as what the flow has consumed so far, from 16 KiB to 1 MiB. With a fixed 1 MiB, a
shuffle whose 10,000 flows each send one first datagram would load 10 GB.

A fixed pool of threads would not do: a stalled mount takes all of them, and then stalls every other
file. So each device number has its own queue and up to four threads. They are never joined.

The loop now copies from a buffer that another core wrote. For one flow of 2 GB, `perf` counted these
samples of `memmove` and prefetching in the daemons' loops, in three alternating runs at a load of 40:

| Version | Samples |
|---|---|
| 0.3.0, one earlier run | 161 |
| Chunks | 905, 718, 580 |
| Chunks, prefetching the next datagram's bytes | 634, 422, 550 |

The whole transfer is about 8,000 samples, so that copy costs about 5% more CPU. In exchange, the
kernel's copy out of the page cache has left the loop.

That estimate was too low. On a quiet VM, three alternating runs of a 2 GiB file gave 7.1 to 7.8 Gbit/s at
2.3 to 2.4 ns a byte for 23bd336, against 8.7 to 9.9 Gbit/s at 1.7 to 1.9 ns for 0.3.0. Much else had changed
too, but a profile put the background read and the second copy at about a fifth of the daemons' CPU time.

So a reader now starts with `preadv2(RWF_NOWAIT)` on the loop, in blocks of 64 KiB that stay in the CPU's
cache, and moves to the background for good at its first miss. Four alternating runs of a cached 2 GB file,
at a load of 30 to 55:

| Version | The sender's CPU seconds | Gbit/s |
|---|---|---|
| 0.3.0, release build | 1.02, 1.08, 1.31, 1.25 | 5.7 to 7.3 |
| Background chunks only, development build | 1.73, 1.50, 1.60, 1.51 | 5.5 to 6.3 |
| With `RWF_NOWAIT`, development build | 1.14, 1.30, 1.16, 1.06 | 5.3 to 6.5 |

## `fstat` and `close`

Checking a descriptor on a thread would reorder a client's requests. `statx` with `AT_STATX_DONT_SYNC`
answers from the kernel's cache, which the client has just filled, so the check stays on the loop. A
file system that ignores the flag can still block it. Every descriptor that arrives over the socket is
closed in the background, also one that is refused, because `close` waits for a FUSE server.

## Mistakes

- The first test of a stalled mount passed while reads were still on the loop: its files were in the
  page cache. It only proved the `fstat` and the `close`. The benchmark found it.
- The cause was that `Environment::StartPayloadRead` has a synchronous default, and a wrapper inside
  the node did not forward it.

## `SIGBUS` in the reading job

A `Read` mapped each blob and touched its pages to verify them, so a disk error killed the job.

| Option | Result |
|---|---|
| A signal handler | A library must not own the signal, and after the `Read` it could only supply wrong bytes |
| `MADV_POPULATE_READ`, then hash | A truncation between the two still raises the signal |
| `pread` | Needs a descriptor for each blob until the verification; a `Read` can have thousands |
| `process_vm_readv` from the mapping | Built: the kernel copies, and returns `EFAULT` |

That covers the `Read` itself. The pages of a mapping can be evicted and fail later, which only a copy
prevents, but copying everything would end reads that exceed memory. So a `Read` copies its first
256 MiB and maps the rest, and the manual says so.
